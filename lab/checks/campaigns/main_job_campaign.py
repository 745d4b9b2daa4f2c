#!/usr/bin/env python3
"""main_job_campaign.py PRODUCT SEED [--calm]

Runs the main job from end to end: a history from CSV, live scans through Kafka, customers and cancellations at the office,
edits and new holidays, while nodes and sources are killed. Every alert, its version and its `catch_up` must equal the model's.
"""

import argparse
import json
import random
import sys
import threading
from collections import Counter
from datetime import datetime, timezone
from pathlib import Path
from types import SimpleNamespace

import main_job_model as model
from harness import PRODUCT, Fleet, lines, say, setup, tallymark, until, verdict
from main_job_model import DAY, DEPOTS, HOUR, START

sys.path.append(str(Path(__file__).resolve().parents[1] / "promises"))

from connectors import Kafka, Process  # noqa: E402

PATIENCE_SECONDS = 120
LIVE_FROM, END, STEP = START + 3 * DAY, START + 10 * DAY, 4 * HOUR
EDITS = {START + 4 * DAY + 12 * HOUR: 12, START + 7 * DAY: 30, START + 9 * DAY: 8}  # the new window, in hours
HOLIDAYS = {START + 5 * DAY + 16 * HOUR: START + 5 * DAY, START + 7 * DAY + 20 * HOUR: START + 8 * DAY}  # the first has begun by then


class CarriersFleet(Fleet):
    def __init__(self) -> None:
        super().__init__("main-job", "--depots", len(DEPOTS), "--tallies", 3, "--shards", 2, "--clock", "manual", "--history", "--office")

    def up(self, *options: object) -> None:
        (self.root / "schema.dl").write_text(model.SCHEMA)
        for table in (self.root / "static").iterdir():
            table.unlink()
        (self.root / "static/holiday.facts").write_text(f"{START + DAY}\n")
        super().up("--schema", self.root / "schema.dl", *options[2:])


class ScanTopics(Kafka):
    PARTITIONS = {"scan": 3}


def iso(millis: int) -> str:
    return datetime.fromtimestamp(millis / 1000, timezone.utc).isoformat()


class Campaign:
    def __init__(self, options: argparse.Namespace) -> None:
        self.dice, self.options = random.Random(options.seed), options
        self.world = model.World(model.journeys(self.dice, 3000, END), [model.Version(0, 24, frozenset({START + DAY}))])
        self.fleet = CarriersFleet()
        self.office = self.fleet.site("office")
        self.faults: list[str] = []
        self.count: Counter[str] = Counter()
        self.requests: list[tuple[str, str]] = []  # the keys and bodies of earlier cancellations
        self.heard: list[tuple[str, dict]] = []
        self.played, self.judged = threading.Event(), threading.Event()
        self.clients: list = []

    def start_kafka(self) -> None:
        fleet = SimpleNamespace(product=PRODUCT, dir=self.fleet.dir, children=self.clients)
        run = SimpleNamespace(root=self.fleet.root, fleet=fleet, record=SimpleNamespace(note=lambda *_, **__: None))
        self.kafka = ScanTopics(run, DEPOTS[0])
        self.kafka.produce(["topic other 3"])
        command = [{DEPOTS[0]: DEPOTS[1], "scan=scan": "other=scan"}.get(word, word) for word in self.kafka.source.command]
        self.sources = [self.kafka.source, Process(run, "other-source", command)]

    def call(self, nodes: list[str], method: str, path: str, body: object, expected: int = 200, **options: object) -> None:
        reply = self.fleet.insist(nodes, method, path, body, timeout=30, seconds=PATIENCE_SECONDS, **options)
        setup(reply.status not in (0, 429, 503), f"{path} gets an answer: {reply}")
        if reply.status != expected or reply.json.get("warnings"):
            self.faults.append(f"{path} should get {expected} and no warning: {reply}")

    def command(self, *words: object) -> None:
        """Runs it again while the fleet is out of reach, as the manual says."""
        results = []

        def ended() -> bool:
            results.append(tallymark(*words, "--cluster", self.fleet.dir, check=False))
            return results[-1].returncode != 3

        until(ended, PATIENCE_SECONDS)
        setup(results[-1].returncode == 0, f"{words}: {results[-1].stderr}")

    def send_accounts(self, at: int) -> None:
        tiers = {customer: self.dice.choice(("gold", "plain")) for customer in model.CUSTOMERS if self.dice.random() < 0.8}
        file = self.fleet.root / "accounts.csv"
        file.write_text("customer,tier\n" + "".join(f"{customer},{tier}\n" for customer, tier in tiers.items()))
        self.command("reference", "account", file)
        self.world.accounts.append((at, tiers))

    def load_history(self) -> None:
        file = self.fleet.root / "archive/scan/scans.csv"
        file.parent.mkdir(parents=True)
        rows = [scan._replace(at=iso(scan.at)) for scan in self.world.scans if scan.at <= LIVE_FROM]
        self.dice.shuffle(rows)
        file.write_text("".join(",".join(row) + "\r\n" for row in [model.Scan._fields, *rows]))
        self.command("ingest", "--history", file.parents[1], "--keep-open")
        for depot in DEPOTS:
            self.command("depot", "end-history", depot)

    def produce(self, through: int) -> None:
        topics = dict(zip(DEPOTS, ("scan", "other")))
        scans = [scan for scan in self.world.scans if through - STEP < scan.at <= through]
        facts = [f"fact {topics[scan.depot]} {self.dice.randrange(3)} {json.dumps(scan._asdict())}" for scan in scans + scans[:2]]
        self.kafka.produce(facts + [f"mark {topic} {partition} {through}" for topic in topics.values() for partition in range(3)])

    def cancel(self, closed: int) -> None:
        """Cancels some parcels and takes some cancellations back. Then it repeats an old request, which must change nothing."""
        recent = sorted({scan.parcel for scan in self.world.scans if closed - 12 * HOUR < scan.at <= closed})
        changes = dict.fromkeys(self.dice.sample(recent, 15), True)
        if self.requests:
            changes |= {json.loads(line)["parcel"]: False for line in self.requests[-1][1].splitlines()[:4]}
        body = lines({"parcel": parcel} if holds else {"parcel": parcel, "_deleted": True} for parcel, holds in changes.items())
        self.requests.append((f"cancellations-{closed}", body))
        for key, body in (self.requests[-1], self.dice.choice(self.requests[-3:])):
            self.call(self.office, "POST", "/v1/facts/cancelled", body, headers={"Idempotency-Key": key})
        for parcel, holds in changes.items():
            self.world.cancellations[parcel].append((closed + 1, holds))
        self.call(self.office, "POST", "/v1/facts/cancelled", lines([{"parcel": recent[0], "at": closed - HOUR}]), expected=409)

    def change(self, at: int) -> None:
        last, tallies = self.world.versions[-1], self.fleet.tallies
        if at in EDITS:
            self.call(tallies, "PUT", f"/v1/programs/lost?replace=true&start={at}", model.source(EDITS[at]), token=self.fleet.admin)
            self.world.versions.append(last._replace(start=at, hours=EDITS[at]))
        elif at in HOLIDAYS:
            days = last.holidays | {HOLIDAYS[at]}
            self.call(tallies, "PUT", f"/v1/statics/holiday?from={at}", "".join(f"{day}\n" for day in days), token=self.fleet.admin)
            self.world.versions.append(last._replace(start=at, holidays=days))

    def play(self) -> None:
        self.send_accounts(0)
        self.call(self.fleet.tallies, "PUT", "/v1/programs/lost", model.source(24), expected=201)
        threading.Thread(target=self.follow, daemon=True).start()
        self.start_kafka()
        self.produce(LIVE_FROM + STEP)  # Its marks must wait for the history.
        self.call(self.office, "POST", "/v1/close", {"through": LIVE_FROM + STEP})
        self.load_history()
        nemesis = threading.Thread(target=self.strike, daemon=True)
        nemesis.start()
        for closed in range(LIVE_FROM + STEP, END, STEP):
            self.change(closed)
            self.cancel(closed)
            if closed % (2 * DAY) == 0:
                self.send_accounts(closed + 1)
            self.produce(closed + STEP)
            self.call(self.office, "POST", "/v1/close", {"through": closed + STEP})
            self.played.wait(1)
        self.played.set()
        nemesis.join()

    def follow(self) -> None:
        dice, cursor = random.Random(self.options.seed), None
        while not self.judged.wait(0.2):
            for kind, place, data in self.fleet.events(dice.choice(self.fleet.tallies), "lost", 5, cursor):
                cursor = place or cursor
                self.heard.append((kind, data))

    def strike(self) -> None:
        dice, fleet = random.Random(-self.options.seed), self.fleet
        while not self.options.calm and not self.played.wait(dice.uniform(0.5, 2)):
            nodes = dice.choice([fleet.tallies, fleet.tallies, self.office, *map(fleet.site, DEPOTS)])
            victims = nodes if dice.random() < 0.2 else [dice.choice(nodes)]
            say("kill", *victims)
            self.count["nodes killed"] += len(victims)
            fleet.kill(*victims)
            if dice.random() < 0.3:
                with dice.choice(self.sources).killed():
                    self.count["sources killed"] += 1
            self.played.wait(dice.choice((0, 3)))
            fleet.start(*victims)
            until(lambda: not fleet.sick(whole=True), PATIENCE_SECONDS, 0.5)

    def read(self, node: str) -> list[tuple[str, dict]]:
        events = []
        for kind, _, data in self.fleet.events(node, "lost", PATIENCE_SECONDS):
            events.append((kind, data))
            if model.reaches(events[-1:], END):
                break
        return events

    def judge(self) -> None:
        alerts = self.world.alerts(END)
        for node in self.fleet.tallies:
            self.faults += [f"{node}: {fault}" for fault in model.breaches(alerts, self.read(node), END, may_repeat=False)][:5]
        until(lambda: model.reaches(list(self.heard), END), PATIENCE_SECONDS)
        self.judged.set()
        self.faults += [f"the subscriber: {fault}" for fault in model.breaches(alerts, list(self.heard), END, may_repeat=True)][:5]
        self.faults += [f"{node} ended by itself with {code}" for node, code in self.fleet.exits()]
        self.count["alerts"] = len(alerts)
        effects = self.world.effects(END)
        setup(all(effects.values()), f"each kind of change has an effect: {effects}")
        self.count.update(effects)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("product")
    parser.add_argument("seed", type=int)
    parser.add_argument("--calm", action="store_true")
    campaign = Campaign(parser.parse_args())
    try:
        campaign.play()
        campaign.judge()
    finally:
        campaign.played.set()
        for client in campaign.clients:
            client.kill()
    for fault in campaign.faults[:30]:
        say(fault)
    verdict(campaign.faults, f"the main job: {dict(campaign.count)}")


if __name__ == "__main__":
    main()
