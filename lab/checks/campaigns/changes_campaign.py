#!/usr/bin/env python3
"""changes_campaign.py PRODUCT SEED [--programs N] [--hours N] [--calm]

Plays a week of scans under a manual clock, while programs are edited, tables are put, and nodes are killed, paused and emptied.
What each version gives is held against a model of that text and those tables alone. No change may be refused.
"""

import argparse
import random
import signal
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

import changes_model as model
from changes_model import DEPOTS, HOUR, SHAPES, Facts, Shape, Tables
from harness import Fleet, lines, say, setup, until, verdict

sys.path.append(str(Path(__file__).resolve().parents[1]))

from succession import Succession, Version  # noqa: E402

PATIENCE_SECONDS = 240


@dataclass
class Program:
    name: str
    shape: Shape
    changes: list[tuple[float, int, Tables]]  # from when, with which constant and which tables
    events: list[tuple[str, dict]] = field(default_factory=list)  # of one subscriber, who moves between the nodes

    def reads(self, table: str) -> bool:
        return f"{table}(" in self.shape.rules


class CarriersFleet(Fleet):
    def __init__(self, tables: Tables) -> None:
        self.tables = tables
        super().__init__("changes", "--depots", len(DEPOTS), "--tallies", 3, "--shards", 2, "--clock", "manual")

    def up(self, *options: object) -> None:
        (self.root / "schema.dl").write_text(model.SCHEMA)
        (self.root / "static/route_stop.facts").unlink()
        for name, rows in self.tables.items():
            (self.root / f"static/{name}.facts").write_text(tab_separated(rows))
        super().up("--schema", self.root / "schema.dl", *options[2:])


def tab_separated(rows: list[tuple]) -> str:
    return "".join("\t".join(map(str, row)) + "\n" for row in rows)


class Campaign:
    def __init__(self, options: argparse.Namespace) -> None:
        self.dice, self.options = random.Random(options.seed), options
        self.facts = Facts(model.journeys(self.dice, 6 * options.hours, options.hours), options.hours)
        self.tables = model.founding_tables(self.dice, self.facts)
        self.fleet = CarriersFleet(self.tables)
        self.faults: list[str] = []
        self.count: Counter[str] = Counter()
        self.played, self.judged = threading.Event(), threading.Event()
        self.last_change = 0
        self.programs = [self.deploy(number) for number in range(options.programs)]

    def deploy(self, number: int) -> Program:
        name, shape = list(SHAPES.items())[number % len(SHAPES)]
        program = Program(f"{name}{number}", shape, [(-inf, self.dice.choice(shape.choices), self.tables)])
        reply = self.fleet.insist(self.fleet.tallies, "PUT", f"/v1/programs/{program.name}", shape.source(program.changes[0][1]))
        setup(reply.status in (200, 201), f"{program.name} is added: {reply}")
        threading.Thread(target=self.follow, args=(program,), daemon=True).start()
        return program

    def follow(self, program: Program) -> None:
        dice, cursor = random.Random(program.name), None
        while not self.judged.wait(0.2):
            for kind, place, data in self.fleet.events(dice.choice(self.fleet.tallies), program.name, 10, cursor):
                cursor = place or cursor
                program.events.append((kind, data))

    def change(self, closed: int) -> None:
        """Half the changes take effect at the last close, and the others up to two hours later."""
        at = self.last_change = max(self.last_change + 1, closed + self.dice.choice((0, self.dice.randrange(2 * HOUR))))
        if self.dice.random() < 0.25:
            name = self.dice.choice(sorted(self.tables))
            rows = model.upload(self.dice, name, self.tables[name], self.facts, at)
            if set(rows) != set(self.tables[name]) and self.put("tables", f"/v1/statics/{name}?from={at}", tab_separated(rows)):
                self.tables = {**self.tables, name: rows}
                for program in self.programs:
                    program.changes += [(at, program.changes[-1][1], self.tables)] * program.reads(name)
        else:
            program = self.dice.choice(self.programs)
            k = self.dice.choice([k for k in program.shape.choices if k != program.changes[-1][1]])
            if program.shape.is_window and program.changes[-1][1] <= (at + 1) % k:
                at = self.last_change = self.start_between_windows(program, k, at)
            if self.put("edits", f"/v1/programs/{program.name}?replace=true&start={at}", program.shape.source(k)):
                program.changes.append((at, k, self.tables))

    def start_between_windows(self, program: Program, k: int, at: int) -> int:
        """A longer window must be refused once its start has had a total, and the refusal must name the last moment before the next."""
        start = (at // k + 1) * k - 1
        path = f"/v1/programs/{program.name}?replace=true&start={at}"
        reply = self.fleet.insist(self.fleet.tallies, "PUT", path, program.shape.source(k), token=self.fleet.admin, timeout=30, seconds=PATIENCE_SECONDS)
        self.count["longer windows"] += 1
        if reply.status != 422 or f"`start` {start}," not in reply.json["detail"]:
            self.faults.append(f"a longer window was not put off until {start}: {path}: {reply}")
        return start

    def put(self, kind: str, path: str, body: str) -> bool:
        reply = self.fleet.insist(self.fleet.tallies, "PUT", path, body, token=self.fleet.admin, timeout=30, seconds=PATIENCE_SECONDS)
        setup(reply.status not in (0, 429, 503), f"{path} gets an answer: {reply}")
        self.count[kind] += 1
        if reply.status != 200 or reply.json.get("warnings"):
            self.faults.append(f"an ordinary change was refused or warned of: {path}: {reply}")
        return reply.status == 200

    def play(self) -> None:
        uploads = defaultdict(list)
        for scan in self.facts.scans:
            uploads[scan.depot, -(-scan.at // HOUR)].append(scan._asdict())
        for hour in range(1, self.options.hours + 1):
            for depot in self.dice.sample(DEPOTS, len(DEPOTS)):
                calls = [("/v1/facts/scan", lines(uploads[depot, hour]))] * bool(uploads[depot, hour]) + [("/v1/close", {"through": hour * HOUR})]
                for path, body in calls:
                    reply = self.fleet.insist(self.fleet.site(depot), "POST", path, body, seconds=PATIENCE_SECONDS)
                    setup(reply.status == 200, f"{depot} takes {path}: {reply}")
            for _ in range(self.dice.choice((0, 1, 1, 2)) if 24 < hour < self.options.hours - 6 else 0):
                self.change(hour * HOUR)
        self.played.set()

    def strike(self) -> None:
        dice, fleet = random.Random(-self.options.seed), self.fleet
        while not self.options.calm and not self.played.wait(dice.uniform(1, 4)):
            fault = dice.choice(["kill", "kill", "kill all", "pause", "empty"])
            nodes = fleet.tallies if fault == "kill all" else [dice.choice(fleet.tallies if dice.random() < 0.7 else list(fleet.nodes))]
            say(fault, *nodes)
            self.count["faults"] += 1
            if fault == "pause":
                fleet.signal(nodes, signal.SIGSTOP)
                self.played.wait(3)
                fleet.signal(nodes, signal.SIGCONT)
            else:
                fleet.kill(*nodes)
                if fault == "empty":
                    fleet.wipe(*nodes)
                fleet.start(*nodes)
            until(lambda: not fleet.sick(whole=True), PATIENCE_SECONDS, 1)

    def version(self, shape: Shape, after: float, k: int, tables: Tables) -> Version:
        rows, deadlines = defaultdict(list), {}
        for candidate in shape.candidates(self.facts, tables, k):
            deadlines[candidate.subject] = candidate.stamp
            if candidate.row:
                rows[candidate.row].append(candidate)

        def is_waiting(way: model.Candidate, time: float) -> bool:
            return deadlines.get(way.subject, -inf) > time

        return Version(after, after, True, k, dict(rows), shape.longest_wait(tables, k), key=shape.key, is_waiting=is_waiting)

    def read(self, node: str, program: Program) -> list[tuple[str, dict]]:
        events = []
        for kind, _, data in self.fleet.events(node, program.name, PATIENCE_SECONDS):
            events.append((kind, data))
            if kind == "progress" and data["through"] >= self.facts.end:
                return events
        self.faults.append(f"{program.name} at {node} does not reach the last close: {events[-1:]}")
        return events

    def judge(self, program: Program) -> None:
        versions = Succession([self.version(program.shape, *change) for change in program.changes])
        reads = {node: self.read(node, program) for node in self.fleet.tallies}
        for who, events in {**reads, "the subscriber": list(program.events)}.items():
            self.faults += [f"{program.name} at {who}: {fault}" for fault in breaches(versions, events, who in reads)][:2]
        given = [rows_in(events) for events in reads.values()]
        if any(rows != given[0] for rows in given) or not rows_in(program.events) <= given[0]:
            self.faults.append(f"{program.name}: the nodes differ, or lack a row that was delivered")
        self.count["versions"] += len(program.changes)
        self.count["rows"] += len(given[0])
        self.count["rows that caught up"] += sum(kind == "answer" and "catch_up" in data for kind, data in reads[self.fleet.tallies[0]])
        self.count["rows that a change called off"] += sum(
            ways[0].stamp > versions.replaced_at(place) > min(ways[0].clocks) and row not in given[0]
            for place, version in enumerate(versions.versions)
            for row, ways in version.rows.items()
        )


def rows_in(events: list[tuple[str, dict]]) -> set[tuple]:
    return {tuple(data["row"].values()) for kind, data in events if kind == "answer"}


def breaches(versions: Succession, events: list[tuple[str, dict]], is_one_connection: bool) -> Iterator[str]:
    have, due = set(), versions.owed[::-1]
    for kind, data in events:
        if kind == "answer":
            row, place = tuple(data["row"].values()), data["version"] - 1
            ways = versions.catching_up if data.get("catch_up") else versions.in_force
            if place >= len(versions.versions) or not ways(place, row):
                yield f"its version may not give {data}"
            if row in have and is_one_connection:
                yield f"{row} came twice"
            have.add(row)
        elif kind == "progress":
            while due and due[-1][0] <= data["through"]:
                stamp, row = due.pop()
                if row not in have:
                    yield f"progress {data['through']} came without {row}, which was due at {stamp}"
        elif kind == "suspended":
            yield f"it was suspended: {data}"


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("product")
    parser.add_argument("seed", type=int)
    parser.add_argument("--programs", type=int, default=24)
    parser.add_argument("--hours", type=int, default=168)
    parser.add_argument("--calm", action="store_true")
    campaign = Campaign(parser.parse_args())
    nemesis = threading.Thread(target=campaign.strike, daemon=True)
    nemesis.start()
    campaign.play()
    nemesis.join()
    for program in campaign.programs:
        campaign.judge(program)
    campaign.judged.set()
    campaign.faults += [f"{node} ended by itself with {code}" for node, code in campaign.fleet.exits()]
    for fault in campaign.faults[:30]:
        say(fault)
    setup(campaign.faults or campaign.count["rows that caught up"], "some row catches up")
    verdict(campaign.faults, f"{len(campaign.programs)} chains of changes: {dict(campaign.count)}")


if __name__ == "__main__":
    main()
