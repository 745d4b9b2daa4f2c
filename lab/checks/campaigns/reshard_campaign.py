#!/usr/bin/env python3
"""reshard_campaign.py PRODUCT SEED [--rate SCANS_A_SECOND] [--copies N] [--untimed] [--no-faults]

Takes a fleet on the wall clock from 2 shards to 8 and back to 4, with a cancelled attempt between, while scans come, facts expire and nodes are killed.
Each program has subscribers that go from node to node with their cursors. What they get must equal a model in Python, with nothing doubled on a connection.
The critical alert must never come a second after its close was due. --untimed only prints that wait, for a machine that is busy with other work.
"""

import argparse
import itertools
import random
import threading
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from harness import MISSING, Fleet, lines, now, say, scan, setup, tallymark, until, verdict

DEPOTS = ["d000", "d001", "d002"]
ALLOWANCE = 2_000
RETENTION = 12_000
WINDOW = 4_000
LONG_WINDOW = 24_000
BUCKET = 3_000
LATE = 1_000
# The closes of a site stand still while its spare takes over, whatever the shards do.
FAILOVER = 15_000
Row = tuple[object, ...]

ROUTES = f""".decl routes(route: symbol, start: time, scans: number)
.output routes
routes(r, w, n) :- scan{{route: r, at: t}}, w = bucket(t, {BUCKET}), n = count : {{ scan{{route: r, at: u}}, bucket(u, {BUCKET}) = w }}.
"""
# Its first stage is by parcel, and its second by the pair of depots.
LEGS = f""".decl leg(parcel: symbol, from: symbol, to: symbol, at: time)
leg(p, a, b, u) :- scan{{parcel: p, depot: a, at: t, status: "pickup"}}, scan{{parcel: p, depot: b, at: u, status: "arrive"}}, t < u, u <= t + {WINDOW}.
.decl legs(from: symbol, to: symbol, start: time, parcels: number)
.output legs
legs(a, b, w, n) :- leg(_, a, b, u), w = bucket(u, {BUCKET}), n = count : {{ leg(_, a, b, v), bucket(v, {BUCKET}) = w }}.
"""


class Scan(NamedTuple):
    parcel: str
    depot: str
    at: int
    status: str
    route: str


def missing(scans: list[Scan], window: int) -> dict[Row, int]:
    """Each row, with the close that makes it final."""
    times = defaultdict(list)
    for one in scans:
        times[one.parcel].append(one.at)
    return {
        (one.parcel, one.depot, one.at): one.at + window
        for one in scans
        if one.status != "delivered" and not any(one.at < other <= one.at + window for other in times[one.parcel])
    }


def totals(keys: list[tuple[Row, int]]) -> dict[Row, int]:
    counts = Counter((key, at - at % BUCKET) for key, at in keys)
    return {(*key, start, count): start + BUCKET - 1 for (key, start), count in counts.items()}


def legs(scans: list[Scan]) -> dict[Row, int]:
    pickups = {one.parcel: one for one in scans if one.status == "pickup"}
    arrivals = [(pickups[one.parcel], one) for one in scans if one.status == "arrive" and one.parcel in pickups]
    return totals([((first.depot, second.depot), second.at) for first, second in arrivals if first.at < second.at <= first.at + WINDOW])


class Program(NamedTuple):
    name: str
    priority: str
    source: str
    model: Callable[[list[Scan]], dict[Row, int]]


def programs(copies: int) -> list[Program]:
    def missing_for(name: str, priority: str, window: int) -> Program:
        return Program(name, priority, MISSING % window, lambda scans: missing(scans, window))

    return [
        missing_for("missing", "critical", WINDOW),
        missing_for("long", "normal", LONG_WINDOW),
        Program("routes", "normal", ROUTES, lambda scans: totals([((one.route,), one.at) for one in scans])),
        Program("legs", "background", LEGS, legs),
        *(missing_for(f"copy{number}", "normal", WINDOW + 1 + number) for number in range(copies)),
    ]


class Scanner(threading.Thread):
    """Sends one depot's scans shortly before their times, until the depot has said what became of each."""

    def __init__(self, fleet: Fleet, depot: str, journeys: "Journeys") -> None:
        super().__init__(daemon=True)
        self.fleet, self.depot, self.journeys = fleet, depot, journeys
        self.taken: list[Scan] = []
        self.trouble = ""

    def run(self) -> None:
        while not self.journeys.ended.wait(0.2):
            if batch := self.journeys.due_at(self.depot):
                body = lines(scan(one.parcel, one.depot, one.at, one.status, one.route) for one in batch)
                key = {"Idempotency-Key": str(uuid.uuid4())}
                reply = self.fleet.insist(self.fleet.site(self.depot), "POST", "/v1/facts/scan", body, seconds=120, headers=key)
                if reply.status == 200:
                    self.taken += batch
                elif reply.status != 409 or "late" not in reply.json:
                    self.trouble = repr(reply)


class Journeys:
    """Parcels with three scans each, of which one in twenty stops early. One route has half of them."""

    def __init__(self, dice: random.Random, rate: int) -> None:
        self.dice, self.rate = dice, rate
        self.began, self.parcels = now(), 0
        self.waiting: dict[str, list[Scan]] = defaultdict(list)
        self.lock, self.ended = threading.Lock(), threading.Event()

    def due_at(self, depot: str) -> list[Scan]:
        with self.lock:
            horizon = now() + 1_000
            while (at := self.began + self.parcels * 3_000 // self.rate) < horizon:
                self.parcels += 1
                route = "R0" if self.dice.random() < 0.5 else f"R{self.dice.randrange(1, 20)}"
                for status in ["pickup", "arrive", "delivered"][: self.dice.choice([1, 2]) if self.dice.random() < 0.05 else 3]:
                    one = Scan(f"NG{self.parcels:012}", self.dice.choice(DEPOTS), at, status, route)
                    self.waiting[one.depot].append(one)
                    at += self.dice.randrange(1, WINDOW + 20)
            due = [one for one in self.waiting[depot] if one.at < horizon]
            self.waiting[depot] = [one for one in self.waiting[depot] if one.at >= horizon]
            return due


class Subscriber(threading.Thread):
    """Goes on at the next node with its cursor when its own fails, and also every `hop` seconds."""

    def __init__(self, fleet: Fleet, program: Program, first: int, hop: int) -> None:
        super().__init__(daemon=True)
        self.fleet, self.program, self.first, self.hop = fleet, program, first, hop
        self.arrivals: dict[Row, int] = {}
        self.seals: list[str] = []
        self.faults: list[str] = []
        self.promises: list[tuple[int, int]] = []
        self.progress = 0
        self.connections = 0

    def run(self) -> None:
        cursor = None
        for turn in itertools.count(self.first):
            here: set[Row] = set()
            for event, position, data in self.fleet.events(self.fleet.tallies[turn % len(self.fleet.tallies)], self.program.name, self.hop, cursor):
                cursor = position or cursor
                if event == "answer":
                    row = tuple(data["row"].values())
                    if row in here:
                        self.faults.append(f"{row} came twice on one connection")
                    if data.get("catch_up") or data.get("version", 1) != 1:
                        self.faults.append(f"{row} is of another version")
                    here.add(row)
                    self.arrivals.setdefault(row, now())
                    self.seals.append(data["seal"]["id"])
                elif event == "progress":
                    self.progress = max(self.progress, data["through"])
                    self.promises.append((data["through"], len(self.arrivals)))
                elif event != "status" or data != 503:
                    self.faults.append(f"it was told {event} {data}")
            self.connections += bool(here)
            time.sleep(0.02)

    def judge(self, model: dict[Row, int], through: int) -> list[str]:
        got = list(self.arrivals)
        faults = self.faults + [f"{row} is false" for row in got if row not in model]
        faults += [f"{row} is lost" for row, final in model.items() if final <= through and row not in self.arrivals]
        promises, promised = sorted(self.promises, key=lambda promise: -promise[1]), 0
        for place, row in enumerate(got):
            while promises and promises[-1][1] <= place:
                promised = max(promised, promises.pop()[0])
            if model.get(row, promised + 1) <= promised:
                faults.append(f"{row} came after a progress through {promised}")
        return [f"{self.program.name}: {fault}" for fault in faults]


class Killer(threading.Thread):
    """Kills one node at a time and starts it again. Each is back before the next goes."""

    def __init__(self, fleet: Fleet, dice: random.Random) -> None:
        super().__init__(daemon=True)
        self.fleet, self.dice = fleet, dice
        self.ended = threading.Event()
        self.depot_kills: list[int] = []
        self.kills = 0

    def run(self) -> None:
        while not self.ended.wait(self.dice.uniform(1, 4)):
            self.kills += 1
            node = self.dice.choice(self.fleet.site(self.dice.choice(DEPOTS)) if self.kills % 4 == 0 else self.fleet.tallies)
            say("kill", node)
            if node not in self.fleet.tallies:
                self.depot_kills.append(now())
            self.fleet.kill(node)
            self.ended.wait(self.dice.uniform(0, 2))
            self.fleet.start(node)
            until(lambda: not self.fleet.sick(whole=True), 120)


def reshard(fleet: Fleet, *arguments: object) -> str:
    began = time.time()
    # The catalog may be electing just then, and the command says to run it again.
    for _ in range(5):
        done = tallymark("reshard", *arguments, "--dir", fleet.dir, check=False)
        if "Run this again" not in done.stderr:
            break
    say(f"reshard {' '.join(map(str, arguments))} took {time.time() - began:.1f} s:\n{done.stdout}{done.stderr}".rstrip())
    if done.returncode:
        verdict(True, "the command fails")
    return str(done.stdout)


def generations_on_disk(fleet: Fleet) -> set[str]:
    """As in the middle of file names such as normal-17x8-3.*.rows, where the first generation has nothing."""
    names = {file.name for node in fleet.tallies for file in Path(fleet.nodes[node]["data"]).rglob("*.rows")}
    return {"-".join(name.split(".")[0].split("-")[1:-1]) for name in names if name.split("-")[0] in ("critical", "normal", "background")}


def waits(subscribers: list[Subscriber], model: dict[Row, int], span: tuple[int, int], depot_kills: list[int]) -> list[int]:
    """From the close that each alert needed to its first subscriber. Depots close on the second."""
    found = []
    for row, final in model.items():
        due = -(-(final + ALLOWANCE) // 1000) * 1000
        if span[0] <= due < span[1] and not any(kill - LATE <= due <= kill + FAILOVER for kill in depot_kills):
            found += sorted(one.arrivals[row] - due for one in subscribers if row in one.arrivals)[:1]
    return sorted(found)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("product")
    parser.add_argument("seed", type=int)
    parser.add_argument("--rate", type=int, default=3_000)
    parser.add_argument("--copies", type=int, default=8)
    parser.add_argument("--untimed", action="store_true")
    parser.add_argument("--no-faults", action="store_true")
    options = parser.parse_args()
    founding = ["--depots", len(DEPOTS), "--spares=1", "--tallies", 4, "--shards", 2, "--depot-heap", "512m"]
    fleet = Fleet("reshard", *founding, "--allowance", f"{ALLOWANCE}ms", "--retain", f"{RETENTION}ms", regions=DEPOTS)
    kept = fleet.insist(fleet.tallies, "PUT", "/v1/retention", {"facts_ms": RETENTION, "answers_ms": None}, token=fleet.admin)
    setup(kept.status == 200, f"answers are kept: {kept}")
    every = programs(options.copies)
    for program in every:
        added = fleet.insist(fleet.tallies, "PUT", f"/v1/programs/{program.name}?priority={program.priority}", program.source, token=fleet.admin)
        setup(added.status == 201, f"{program.name} is added: {added}")
    alerts = [Subscriber(fleet, every[0], first, 3_600) for first in range(len(fleet.tallies))]
    subscribers = alerts + [Subscriber(fleet, program, first, 7) for first, program in enumerate(every)]
    journeys = Journeys(random.Random(options.seed), options.rate)
    scanners = [Scanner(fleet, depot, journeys) for depot in DEPOTS]
    for thread in [*subscribers, *scanners]:
        thread.start()

    def expired_through() -> int:
        return int(fleet.insist(fleet.tallies, "GET", "/v1/retention", token=fleet.admin).json.get("expired_through") or 0)

    expires = until(lambda: expired_through() > journeys.began + 2 * WINDOW or any(scanner.trouble for scanner in scanners), 120)
    setup(expires and not any(scanner.trouble for scanner in scanners), f"facts are taken, and expire: {[scanner.trouble for scanner in scanners]}")
    killer = Killer(fleet, random.Random(options.seed))
    marks = [("on 2 shards", journeys.began + 10_000), ("from 2 to 8", now())]
    if not options.no_faults:
        killer.start()
    told = reshard(fleet, 8)
    marks.append(("towards 3 and back", now()))
    reshard(fleet, 3, "--no-wait")
    time.sleep(5)
    reshard(fleet, "--cancel")
    marks.append(("from 8 to 4", now()))
    reshard(fleet, 4, "--no-wait")
    told += reshard(fleet, 4)
    marks.append(("on 4 shards", now()))
    killer.ended.set()
    time.sleep(8)
    journeys.ended.set()
    for scanner in scanners:
        scanner.join()
        setup(not scanner.trouble, f"{scanner.depot} takes facts: {scanner.trouble}")
    through = now()
    faults = [] if until(lambda: all(one.progress >= through for one in subscribers), 120) else ["progress has stopped"]

    scans = [one for scanner in scanners for one in scanner.taken]
    models = {program.name: program.model(scans) for program in every}
    for subscriber in subscribers:
        faults += subscriber.judge(models[subscriber.program.name], through)
        for seal in subscriber.seals[:: max(1, len(subscriber.seals) // 5)]:
            if (evidence := fleet.insist(fleet.tallies, "GET", "/v1/seals/" + seal)).status != 200:
                faults.append(f"{subscriber.program.name}: a seal has no evidence: {evidence}")
    placed = fleet.insist(fleet.tallies, "GET", "/v1/tallies").json["shards"]
    faults += [f"the fleet has {len(placed)} shards"] * (len(placed) != 4)
    # A slow machine may start the command only after the gathering.
    faults += ["the command did not say that `long` has to gather"] * (told.count("long looks back further") < 2 and not options.untimed)
    if not until(lambda: len(generations_on_disk(fleet)) == 1, 30):
        faults.append(f"there are files of these generations: {generations_on_disk(fleet)}")
    faults += [f"{node} has exited with {code}" for node, code in fleet.exits()]
    for (name, begin), (_, end) in zip(marks, [*marks[1:], ("", through)]):
        if found := waits(alerts, models["missing"], (begin, end), killer.depot_kills):
            say(f"{name}: {len(found)} alerts waited {found[len(found) // 2]} ms in the median, {found[len(found) * 99 // 100]} at p99, {found[-1]} at most")
            faults += [f"{name}, an alert came {found[-1]} ms late"] * (found[-1] >= LATE and not options.untimed)
    answers, connections = sum(len(one.arrivals) for one in subscribers), sum(one.connections for one in subscribers)
    say(f"{len(scans)} scans, {answers} answers on {connections} connections, {killer.kills} kills")
    verdict(bool(faults), "\n".join(faults[:10]) or "no answer was lost, doubled or changed")


if __name__ == "__main__":
    main()
