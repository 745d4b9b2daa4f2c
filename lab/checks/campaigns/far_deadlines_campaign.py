#!/usr/bin/env python3
"""far_deadlines_campaign.py PRODUCT SEED [--days N] [--pickups N] [--calm] [--upgrade-from OLDER_CHECKOUT]

Plays pickups that are due up to twelve days later, keeps facts for two, and puts a list of cancellations each day, while nodes are killed.
No change may be refused or warned of. Each pickup that is neither done nor cancelled in time must raise its alert, and no other.
An older build plays the first days, with lists that cancel nothing, so that its versions overlap when the fleet is upgraded.
"""

import argparse
import random
import threading
import time
from collections import Counter
from dataclasses import dataclass
from math import inf
from pathlib import Path

import harness
from harness import Fleet, lines, say, setup, until, verdict

HOUR, DAY = 3_600_000, 86_400_000
KEPT_DAYS, LAST_DUE_DAYS = 2, 12
DEPOTS = ("d000", "d001")
PATIENCE_SECONDS = 180
SCHEMA = """
.stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, due: time)
.static region(depot: symbol, name: symbol)
.static cancelled(parcel: symbol)
"""
RULE = """
.decl late({columns}) .output late
late({row}) :- scan{{parcel: p, at: t, status: "pickup", due: e}}, {test}
  !{{ scan{{parcel: p, at: u, status: "done"}}, t < u, u <= e + {grace}h }}.
"""


@dataclass
class Pickup:
    parcel: str
    at: int
    due: int
    done: float
    cancelled: float = inf  # from when the list has it


@dataclass
class Program:
    name: str
    columns: str
    row: str
    reads_the_list: bool
    grace_from: float = inf  # from when an edit has added six hours

    def source(self, grace: int) -> str:
        return RULE.format(columns=self.columns, row=self.row, test="!cancelled(p)," * self.reads_the_list, grace=grace)

    def deadline(self, pickup: Pickup) -> int:
        return pickup.due + 6 * HOUR * (pickup.due > self.grace_from)

    def alerts_for(self, pickup: Pickup) -> bool:
        deadline = self.deadline(pickup)
        return pickup.done > deadline and not (self.reads_the_list and pickup.cancelled < deadline)


class ShortLivedFleet(Fleet):
    def __init__(self) -> None:
        retention = ("--retain", f"{KEPT_DAYS}d", "--retain-answers", "365d")
        super().__init__("far", "--depots", len(DEPOTS), "--tallies", 3, "--shards", 2, "--clock", "manual", *retention)

    def up(self, *options: object) -> None:
        (self.root / "schema.dl").write_text(SCHEMA)
        (self.root / "static/route_stop.facts").unlink()
        (self.root / "static/cancelled.facts").write_text("none\n")
        super().up("--schema", self.root / "schema.dl", *options[2:])


class Campaign:
    def __init__(self, options: argparse.Namespace) -> None:
        self.dice, self.options = random.Random(options.seed), options
        self.pickups = [self.draw(number) for number in range(options.pickups * options.days)]
        self.product = harness.PRODUCT
        harness.PRODUCT = options.upgrade_from or self.product
        self.fleet = ShortLivedFleet()
        self.faults: list[str] = []
        self.count: Counter[str] = Counter()
        self.seconds: list[float] = []
        self.played, self.upgraded = threading.Event(), threading.Event()
        self.programs = [
            Program("shown", "parcel: symbol, due: time", "p, e", True),
            Program("hidden", "parcel: symbol", "p", True),
            Program("arranged", "parcel: symbol, due: time", "p, e", False),
        ]
        for program in self.programs:
            reply = self.fleet.insist(self.fleet.tallies, "PUT", f"/v1/programs/{program.name}", program.source(0))
            setup(reply.status in (200, 201), f"{program.name} is added: {reply}")

    def draw(self, number: int) -> Pickup:
        at = self.dice.randrange(1, self.options.days * DAY)
        due = at + self.dice.randrange(HOUR, LAST_DUE_DAYS * DAY)
        return Pickup(f"P{number}", at, due, self.dice.choice((inf, at + self.dice.randrange(1, DAY), self.dice.randrange(at + 1, due + DAY))))

    def play_until(self, after: int, through: int) -> None:
        scans = [(one, at, status) for one in self.pickups for at, status in ((one.at, "pickup"), (one.done, "done")) if after < at <= through]
        for index, depot in enumerate(DEPOTS):
            rows = [{"parcel": one.parcel, "depot": depot, "at": at, "status": status, "due": one.due} for one, at, status in scans if at % 2 == index]
            for path, body in [("/v1/facts/scan", lines(rows))] * bool(rows) + [("/v1/close", {"through": through})]:
                reply = self.fleet.insist(self.fleet.site(depot), "POST", path, body, seconds=PATIENCE_SECONDS)
                setup(reply.status == 200, f"{depot} takes {path}: {reply}")

    def put(self, path: str, body: str) -> bool:
        began = time.monotonic()
        reply = self.fleet.insist(self.fleet.tallies, "PUT", path, body, token=self.fleet.admin, timeout=30, seconds=PATIENCE_SECONDS)
        setup(reply.status not in (0, 429, 503), f"{path} gets an answer: {reply}")
        self.seconds.append(round(time.monotonic() - began, 1))
        if reply.status != 200 or reply.json.get("warnings"):
            self.faults.append(f"an ordinary change was refused or warned of: {path}: {reply}")
        return reply.status == 200

    def expired_through(self) -> float:
        through = self.fleet.insist(self.fleet.tallies, "GET", "/v1/retention", token=self.fleet.admin).json.get("expired_through")
        return -inf if through is None else through

    def cancel_some(self, now: int) -> None:
        chosen = [one for one in self.pickups if one.at <= now < one.due and one.cancelled == inf and self.dice.random() < 0.05]
        listed = [one for one in self.pickups if one.cancelled < inf] + chosen
        gone = self.expired_through()
        if chosen and self.put(f"/v1/statics/cancelled?from={now}", "".join(f"{one.parcel}\n" for one in listed)):
            self.count["tables"] += 1
            self.count["open waits on expired facts, over all tables"] += sum(one.at <= gone and now < min(one.due, one.done) for one in self.pickups)
            self.count["cancelled after their facts had expired"] += sum(one.at <= gone and one.done > one.due for one in chosen)
            for one in chosen:
                one.cancelled = now

    def overlap_or_upgrade(self, day: int) -> None:
        path = f"/v1/statics/cancelled?from={day * DAY}"
        reply = self.fleet.insist(self.fleet.tallies, "PUT", path, f"none{day}\n", token=self.fleet.admin, timeout=30, seconds=PATIENCE_SECONDS)
        setup(reply.status == 200, f"the older build takes a table: {reply}")
        if day == KEPT_DAYS + 3:
            harness.tallymark("down", "--dir", self.fleet.dir)
            harness.PRODUCT = self.product
            Fleet.up(self.fleet)
            self.upgraded.set()

    def play(self) -> None:
        for day in range(1, self.options.days + 1):
            now = day * DAY
            self.play_until(now - DAY, now)
            until(lambda due=now - (KEPT_DAYS + 1) * DAY: due <= 0 or self.expired_through() >= due, PATIENCE_SECONDS)
            if harness.PRODUCT != self.product:
                self.overlap_or_upgrade(day)
            elif day == self.options.days // 2:
                for program in self.programs:
                    if self.put(f"/v1/programs/{program.name}?replace=true&start={now}", program.source(6)):
                        program.grace_from = now
            else:
                self.cancel_some(now)
        self.played.set()

    def strike(self) -> None:
        dice, fleet = random.Random(-self.options.seed), self.fleet
        if self.options.upgrade_from:
            self.upgraded.wait()
        while not self.options.calm and not self.played.wait(dice.uniform(2, 5)):
            fault = dice.choice(["kill", "kill", "kill all"])
            nodes = fleet.tallies if fault == "kill all" else [dice.choice(fleet.tallies if dice.random() < 0.6 else list(fleet.nodes))]
            say(fault, *nodes)
            self.count["faults"] += 1
            fleet.kill(*nodes)
            fleet.start(*nodes)
            until(lambda: not fleet.sick(whole=True), PATIENCE_SECONDS, 1)

    def judge(self, program: Program, node: str, end: int) -> None:
        by_name = {one.parcel: one for one in self.pickups}
        given, progress = [], -inf
        for kind, _, data in self.fleet.events(node, program.name, PATIENCE_SECONDS):
            if kind == "answer":
                given.append(data["row"]["parcel"])
                if program.deadline(by_name[given[-1]]) <= progress:
                    self.faults.append(f"{program.name} at {node}: {data} came after the progress {progress}")
            elif kind == "progress" and (progress := data["through"]) >= end:
                break
        owed = {one.parcel for one in self.pickups if program.alerts_for(one)}
        if progress < end or sorted(given) != sorted(owed):
            self.faults.append(f"{program.name} at {node}, at {progress}: lost {sorted(owed - set(given))[:5]}, false {sorted(set(given) - owed)[:5]}")
        self.count["alerts"] += len(given)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("product")
    parser.add_argument("seed", type=int)
    parser.add_argument("--days", type=int, default=14)
    parser.add_argument("--pickups", type=int, default=200, help="a day")
    parser.add_argument("--calm", action="store_true")
    parser.add_argument("--upgrade-from", type=Path)
    campaign = Campaign(parser.parse_args())
    nemesis = threading.Thread(target=campaign.strike, daemon=True)
    nemesis.start()
    campaign.play()
    nemesis.join()
    last = campaign.options.days * DAY
    end = last + (LAST_DUE_DAYS + 2) * DAY
    campaign.play_until(last, end)
    for program in campaign.programs:
        for node in campaign.fleet.tallies:
            campaign.judge(program, node, end)
    campaign.faults += [f"{node} ended by itself with {code}" for node, code in campaign.fleet.exits()]
    for fault in campaign.faults[:30]:
        say(fault)
    setup(campaign.faults or campaign.count["cancelled after their facts had expired"], "some wait outlasts its fact")
    verdict(campaign.faults, f"{dict(campaign.count)}; seconds for each change: {campaign.seconds}")


if __name__ == "__main__":
    main()
