"""An office whose references change by dated rows, by undated lines and by snapshots, and programs that read them as of a time."""
from __future__ import annotations

import bisect
import itertools
import json
import random
import threading
import time
import uuid
from typing import TYPE_CHECKING, Any, Optional

import traffic
from faults import HEALING_SECONDS
from fleet import now, until
from watched import Watched

if TYPE_CHECKING:
    from scenario import Run

WAIT_MS, GRACE_MS, PERIOD_MS = 3000, 1000, 2000
PURGE_MS = 5000  # the allowance and one step of the purge
REFERENCES = ("service", "cancelled", "rate")
DATED_ROUTES, UNDATED_ROUTES = traffic.ROUTES[:2], traffic.ROUTES[2:]
PROGRAMS = {name: f".decl out({columns})\n.output out\n{rules}\n" for name, (columns, rules) in {
    "tiered": ("parcel: symbol, depot: symbol, at: time, tier: symbol",
               'out(p, d, t, k) :- scan{parcel: p, depot: d, at: t, route: r, status: "arrive"}, service{route: r, tier: k} @ t.'),
    "unserved": ("parcel: symbol, depot: symbol, at: time",
                 'out(p, d, t) :- scan{parcel: p, depot: d, at: t, route: r, status: "depart"}, !service{route: r} @ t.'),
    "called_off": ("parcel: symbol, depot: symbol, at: time, reason: symbol",
                   f'out(p, d, t, x) :- scan{{parcel: p, depot: d, at: t, status: "out"}}, cancelled{{parcel: p, reason: x}} @ t + {GRACE_MS}.'),
    "overdue": ("parcel: symbol, depot: symbol, at: time, edition: number",
                'out(p, d, t, e) :- scan{parcel: p, depot: d, at: t, route: r, status: s}, s != "delivered", rate{route: r, edition: e} @ t, '
                f'!{{ scan{{parcel: p, at: u}}, t < u, u <= t + {WAIT_MS} }}, !cancelled{{parcel: p}} @ t + {WAIT_MS}.'),
    "rated": ("at: time, routes: number", f"out(w, n) :- tick({PERIOD_MS}, w), n = count : {{ rate{{route: _route}} @ w + 1 }}."),
}.items()}


class References:
    """A change is [key, time, value]. A deletion has no value, and an undated line no time."""
    SCHEMA = """.reference service(route: symbol key, at: time clock, tier: symbol)
.reference cancelled(parcel: symbol blinded key, at: time clock, reason: symbol)
.reference rate(route: symbol key, at: time clock, edition: number)
"""
    COLUMNS = {"service": ("route", "at", "tier"), "cancelled": ("parcel", "at", "reason"), "rate": ("route", "at", "edition")}

    def __init__(self, run: Run) -> None:
        self.run, self.fleet, self.watched, self.serials = run, run.fleet, Watched(run, PROGRAMS), itertools.count(1)
        self.closing = threading.Lock()  # a close that names no claim is not held back by a snapshot
        self.closed: Optional[int] = None

    def open(self) -> None:
        self.snapshot("service", {route: "founding" for route in traffic.ROUTES[1:]})
        self.snapshot("cancelled", {f"P{number}": "founding" for number in range(0, 400, 7)} | {f"{traffic.GHOST}0c": "founding"})
        self.snapshot("rate", dict.fromkeys(traffic.ROUTES, 0))
        for shape in PROGRAMS:
            self.watched.deploy(shape, start=self.run.begin, priority="critical" if shape == "overdue" else None)

    def begin(self) -> list[threading.Thread]:
        return [self.run.spawn(work) for work in (self.send_dated, self.send_undated, self.send_snapshots, self.watched.meddle)]

    def send_dated(self) -> None:
        """The rows' times lie at the edges of the scans that will read them."""
        run, rng = self.run, self.run.random("dated rows")
        scans = sorted((fact.at, fact.parcel, fact.route) for facts in run.facts.values() for stream, fact in facts
                       if stream == "scan" and fact.status != "delivered")
        while not run.winding_down.wait(rng.uniform(0.1, 0.4)):
            soon = scans[(first := bisect.bisect_left(scans, (run.clock() + 300,))):first + 40]
            routes = {(route, at + rng.choice((-1, 0, 1))) for at, _, route in rng.sample(soon, min(2, len(soon))) if route in DATED_ROUTES}
            parcels = {(parcel, at + rng.choice((0, GRACE_MS, WAIT_MS)) + rng.choice((-2, -1, 0))) for at, parcel, _ in rng.sample(soon, min(4, len(soon)))}
            for reference, places in (("service", routes), ("cancelled", parcels)):
                changes = [[key, at, None if rng.random() < 0.3 else f"v{next(self.serials)}"] for key, at in sorted(places)]
                if changes and self.post(reference, changes, "new") and rng.random() < 0.15:
                    self.try_again(rng, reference, changes)
            if not run.scenario.wall and self.closing.acquire(blocking=False):
                self.close(traffic.near_grid(rng, run.clock() - 2))
                self.closing.release()

    def try_again(self, rng: random.Random, reference: str, changes: list[list[Any]]) -> None:
        """In the last two, the first line is good, and must not be stored either."""
        key, at, _ = changes[0]
        good = [f"refused{next(self.serials)}", at + 5000, "refused"]
        purpose = rng.choice(("repeat", "conflict") + ("late",) * (self.closed is not None))
        self.post(reference, {"repeat": changes, "conflict": [good, [key, at, "refused"]], "late": [good, [good[0], self.closed, "refused"]]}[purpose], purpose)

    def send_undated(self) -> None:
        """An earlier request is sometimes repeated under its key, which must undo nothing."""
        run, rng, absent = self.run, self.run.random("undated lines"), set()
        earlier: list[tuple[list[list[Any]], str]] = []
        while not run.winding_down.wait(rng.uniform(0.3, 1.2)):
            route = rng.choice(UNDATED_ROUTES)
            value = None if route not in absent and rng.random() < 0.3 else f"v{next(self.serials)}"
            absent = absent - {route} if value else absent | {route}
            earlier.append(([[route, None, value]], str(uuid.uuid4())))
            self.post("service", earlier[-1][0], "undated", earlier[-1][1])
            if rng.random() < 0.2:
                changes, key = rng.choice(earlier[-4:])
                self.post("service", changes, "repeat", key)
            until(lambda: self.audit("service"), HEALING_SECONDS, 0.5)

    def send_snapshots(self) -> None:
        run, rng = self.run, self.run.random("snapshots")
        for edition in itertools.count(1):
            if run.winding_down.wait(rng.uniform(6, 12) * run.slowness):
                return
            with self.closing:
                routes = rng.sample(traffic.ROUTES, 3) + [f"X{number}" for number in rng.sample(range(60), rng.randrange(20, 50))]
                self.snapshot("rate", dict.fromkeys(routes, edition), rng.uniform(0.5, 3) if rng.random() < 0.3 else None)

    def snapshot(self, reference: str, rows: dict[str, Any], killed_after: Optional[float] = None) -> None:
        file, (key, _, value), sent = self.run.root / f"{reference}.csv", self.COLUMNS[reference], now()
        file.write_text("".join(f"{one},{other}\n" for one, other in [(key, value), *rows.items()]))
        if killed_after:
            command = self.fleet.client("reference", reference, file)
            time.sleep(killed_after)
            command.kill()
            command.wait()
        is_done = until(lambda: self.fleet.client("reference", reference, file).wait() == 0, 2 * HEALING_SECONDS, 1)
        self.run.record.note("snapshot", sent=sent, reference=reference, rows=rows, is_done=is_done)
        until(lambda: self.audit(reference), HEALING_SECONDS, 0.5)

    def post(self, reference: str, changes: list[list[Any]], purpose: str, key: Optional[str] = None) -> bool:
        lines = [{column: value for column, value in zip(self.COLUMNS[reference], change) if value is not None} | ({} if change[2] else {"_deleted": True})
                 for change in changes]
        return self.run.insist("changes", self.fleet.site("office"), "POST", f"/v1/facts/{reference}", "\n".join(map(json.dumps, lines)),
                               condition={"Idempotency-Key": key} if key else {}, reference=reference, changes=changes, purpose=purpose).status == 200

    def close(self, through: int) -> None:
        if self.closed is None or through > self.closed:
            if self.run.insist("close", self.fleet.site("office"), "POST", "/v1/close", {"through": through},
                               depot="office", through=through, streams=REFERENCES).status == 200:
                self.closed = through

    def audit(self, reference: str, is_current: bool = False, is_last: bool = False) -> bool:
        """Only this tells the time of an undated line, so it is done often enough to see each before it is purged."""
        for node in self.fleet.site("office"):
            sent, reply = now(), self.fleet.call(node, "GET", f"/v1/facts/{reference}" + "?current=true" * is_current)
            if reply.status == 200:
                key, at, value = self.COLUMNS[reference]
                changes = [[row[key], row.get(at), None if row.get("_deleted") else row[value]] for row in map(json.loads, reply.text.splitlines())]
                self.run.record.note("office audit", sent=sent, node=node, reference=reference, changes=changes, is_current=is_current, is_last=is_last)
                return True
        return False

    def is_purged(self, time: int) -> bool:
        """The office keeps its log while a tally node is down or new shards are filled, so it may have to catch up. Each route keeps one row."""
        reply = self.fleet.call(self.fleet.site("office")[0], "GET", "/v1/facts/service")
        return reply.status == 200 and sum(json.loads(line)["at"] <= time for line in reply.text.splitlines()) <= len(traffic.ROUTES)

    def is_reported(self, time: int) -> bool:
        """The tally nodes finish a purge after the office."""
        reply = self.fleet.call(self.fleet.tallies[0], "GET", "/v1/retention")
        return reply.status == 200 and (json.loads(reply.text).get("purged_through") or 0) >= time

    def last_look(self, end: int, seconds: float) -> None:
        if not self.run.scenario.wall:
            self.close(end)
        self.watched.last_look(end, seconds)
        if self.run.scenario.retain_ms:
            due = end - self.run.scenario.retain_ms - PURGE_MS
            until(lambda: self.is_purged(due) and self.is_reported(due - PURGE_MS), HEALING_SECONDS, 1)
        self.run.insist("purge", self.fleet.tallies, "GET", "/v1/retention")
        for reference, is_current in itertools.product(REFERENCES, (False, True)):
            if not until(lambda: self.audit(reference, is_current, True), 20):
                self.run.record.note("stuck", what=f"the office gives no audit of {reference}")
