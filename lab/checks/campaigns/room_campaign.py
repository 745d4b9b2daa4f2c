#!/usr/bin/env python3
"""room_campaign.py PRODUCT [SEED]: three weeks of examples/carrier on a real fleet, against room_model.

Nodes are killed throughout, and one site's line is cut for some of the carrier's hours. Every row of the PostgreSQL tables, and of
every tally node, must be the model's.
"""

from __future__ import annotations

import atexit
import collections
import contextlib
import json
import random
import sys
import tempfile
import threading
import urllib.request
from pathlib import Path

import harness
from harness import say, setup, until, verdict
from room_model import DAY, HOUR, Room, Row

sys.path.insert(0, str(harness.PRODUCT / "examples/carrier"))
import run  # noqa: E402
import traffic  # noqa: E402

SEED = int(sys.argv[2]) if len(sys.argv) > 2 else 1
ANSWER_DELAY = 10 * HOUR
ALERT = "parcel, depot, last_seen, due, customer, level"
CUT_SITE = "d001"
findings: list[str] = []


class RoomFleet(harness.Fleet):
    def __init__(self, carrier: traffic.Carrier) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="room-"))
        self.dir = self.root / "fleet"
        self.children, self.tls = [], None
        atexit.register(self.down)
        run.set_up(carrier, self.dir, "--tallies", 3, "--shards", 2, "--proxy", "--tally-heap", "1g", "--depot-heap", "256m")
        self.reload()

    def cut(self, *sites: str) -> None:
        urllib.request.urlopen(urllib.request.Request(self.c["proxy"] + "/faults", json.dumps({"cut": sites}).encode(), method="PUT")).close()

    def rows(self, node: str, program: str, through: int) -> list[Row]:
        rows = []
        for event, _, data in self.events(node, program, 300):
            if event == "answer":
                rows.append(tuple(data["row"].values()))
            elif event == "progress" and data["through"] >= through:
                return rows
        findings.append(f"{program} at {node} did not reach the end")
        return rows


class Killer(threading.Thread):
    """Kills one node at a time, a tally node as often as any other, and starts it again."""

    def __init__(self, fleet: RoomFleet) -> None:
        super().__init__(daemon=True)
        self.fleet, self.dice = fleet, random.Random(SEED)
        self.turn, self.over = threading.Lock(), threading.Event()
        self.kills = collections.Counter[str]()

    def run(self) -> None:
        while not self.over.wait(1):
            with self.turn:
                kind = ("tally", "depot", "tally", "office")[sum(self.kills.values()) % 4]
                sites = ["office"] if kind == "office" else ["d000", "d001", "d002", "d003"]
                node = self.dice.choice(self.fleet.tallies if kind == "tally" else self.fleet.site(self.dice.choice(sites)))
                self.fleet.kill(node)
                self.kills[kind] += 1
                self.over.wait(self.dice.uniform(0, 3))
                self.fleet.start(node)
                if not until(lambda: not self.fleet.sick(whole=True), 300):
                    findings.append(f"not whole after {node} was killed: {self.fleet.sick(whole=True)}")


def table(database: run.Database, name: str, columns: str) -> list[Row]:
    times = ("last_seen", "due", "at")
    selected = ", ".join(f"(extract(epoch from {one}) * 1000)::bigint" if one in times else one for one in columns.split(", "))
    return [tuple(json.loads(line)) for line in database.psql("-Atc", f"select json_build_array({selected}) from tallymark.{name}").splitlines()]


def compare(what: str, got: list[Row], wanted: set[Row]) -> None:
    say(f"{what}: {len(got)} rows, and the model has {len(wanted)}")
    if len(got) != len(wanted) or set(got) != wanted:
        findings.append(f"{what}: lacks {sorted(wanted - set(got))[:3]}, and should not have {sorted(set(got) - wanted)[:3]}")


def compare_tables(database: run.Database, model: Room, closed: int) -> None:
    database.await_progress(closed)
    changes = {row for row in model.cases() if row[6] + ANSWER_DELAY <= closed}
    compare("alert", table(database, "alert", ALERT), {row for row in model.alerts() if row[3] + ANSWER_DELAY <= closed})
    compare("open", table(database, "cases_open", ALERT + ", at, change"), changes)
    compare("open_now", table(database, "cases_open_now", ALERT), {row[:6] for row in changes} - {row[:6] for row in changes if row[7] == "delete"})


def main() -> None:
    carrier = traffic.Carrier(SEED, depots=4, days=21, parcels_a_day=2_000)
    model = Room(carrier.zones, carrier.accounts, carrier.calendar)
    too_late = sum(not model.take(one.stream, one.fields, one.sent - one.sent % HOUR - 1) for one in carrier.uploads)
    alerts = model.alerts()
    say(f"{len(carrier.uploads)} uploads, of which {too_late} come too late; {len(alerts)} alerts")
    setup(too_late and any(row[5] == "unknown" for row in alerts) and any(row[3] - row[2] > 3 * DAY for row in alerts), "the traffic is too plain")
    # A Thursday's afternoon, when alerts fall due.
    cut_after = traffic.START + 3 * DAY + random.Random(SEED).randrange(14, 20) * HOUR - 1
    fleet = RoomFleet(carrier)
    killer = Killer(fleet)
    with contextlib.ExitStack() as stack:
        database = run.Database(stack)
        database.fill_from(fleet.dir, stack)
        killer.start()
        for closed in run.play(carrier, fleet.dir):
            if closed == cut_after:
                killer.turn.acquire()
                compare_tables(database, model, closed)
                fleet.cut(CUT_SITE)
            elif closed == cut_after + 3 * HOUR:
                held = {row for row in alerts if cut_after < row[3] + ANSWER_DELAY <= closed}
                if not until(lambda: held <= set(table(database, "alert_held", ALERT)), 120):
                    findings.append(f"of {len(held)} alerts that the cut held back, not all were shown as held")
                say(f"{CUT_SITE} is cut off, which holds {len(held)} alerts back")
                compare_tables(database, model, cut_after)
                fleet.cut()
                killer.turn.release()
            elif (closed + 1) % DAY == 0:
                before = sum(killer.kills.values())
                until(lambda: sum(killer.kills.values()) > before, 400)
        killer.over.set()
        killer.join()
        compare_tables(database, model, carrier.end - 1)
        end = carrier.end + 40 * DAY
        for site in (*carrier.zones, "office"):
            run.post(fleet.c, site, "/v1/close", json.dumps({"through": end}))
        compare_tables(database, model, end)
        for node in fleet.tallies:
            compare(f"alert at {node}", fleet.rows(node, "alert", end), alerts)
            compare(f"cases at {node}", fleet.rows(node, "cases", end), model.cases())
    say("killed", dict(killer.kills))
    findings.extend(f"{node} exited with {status}" for node, status in fleet.exits())
    verdict(findings, "; ".join(findings) or "every row is the model's")


if __name__ == "__main__":
    main()
