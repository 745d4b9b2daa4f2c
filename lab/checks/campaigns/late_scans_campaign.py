#!/usr/bin/env python3
"""late_scans_campaign.py PRODUCT SEED [--faults] [--punctual] [--parcels N]

Plays five days of scans under a manual clock. A tenth come up to 6 hours late, and a few later still. `missing` with `.late scan 6h`
must equal a model in Python, and each reply must name just the lines that are too late. It prints the CPU that the last three days cost.
With --punctual the same scans all come in time, for the plain rule: that is the cost to compare with.
"""

import argparse
import os
import random
import signal
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from harness import MISSING, PRODUCT, Fleet, say, setup, until, verdict

HOUR = 3_600_000
STEP = HOUR // 12
STEPS = 5 * 24 * 12
WARM_STEPS = 2 * 24 * 12
LATENESS = 6 * HOUR
DEPOTS = [f"d{number:03}" for number in range(4)]
STATUSES = ["pickup", "arrive", "depart", "arrive", "depart", "out", "delivered"]
Alert = tuple[str, str, int]


class Scan(NamedTuple):
    parcel: str
    depot: str
    at: int
    status: str
    upload_step: int

    def counts(self) -> bool:
        """Each step closes through its last millisecond, so a late scan is recorded at the start of its step."""
        return self.upload_step * STEP <= self.at + LATENESS

    def line(self) -> str:
        return f'{{"parcel":"{self.parcel}","depot":"{self.depot}","at":{self.at},"route":"R0","status":"{self.status}","due":0,"signer":""}}\n'


class LateFleet(Fleet):
    def up(self, *options: object) -> None:
        founding = PRODUCT / "examples/northgate/schema.dl"
        schema = self.root / "schema.dl"
        schema.write_text(founding.read_text().replace("private)", "private) late 6h"))
        super().up(*(schema if option == founding else option for option in options))


def journey(number: int, dice: random.Random, punctual: bool) -> list[Scan]:
    at = dice.randrange(-30 * HOUR, STEPS * STEP)
    stops = dice.randrange(1, len(STATUSES)) if dice.random() < 0.003 else len(STATUSES)
    scans = []
    for status in STATUSES[:stops]:
        at += dice.randrange(1, 9 * HOUR)
        luck = dice.random()
        delay = dice.randrange(STEP, LATENESS) + (LATENESS if luck < 0.001 else 0)
        upload = at + delay if luck < 0.1 and not punctual else at
        scans.append(Scan(f"NG{number:014}", dice.choice(DEPOTS), at, status, upload // STEP))
    return [scan for scan in scans if scan.at >= 0 and scan.upload_step < STEPS]


def alerts_of(scans: list[Scan], last_decided: int) -> set[Alert]:
    seen = [scan for scan in scans if scan.counts()]
    return {
        (scan.parcel, scan.depot, scan.at)
        for scan in seen
        if scan.status != "delivered" and scan.at <= last_decided and not any(scan.at < other.at <= scan.at + 24 * HOUR for other in seen)
    }


def play(fleet: Fleet, depot: str, step: int, scans: list[Scan]) -> bool:
    """Says whether the reply was right."""
    reply = fleet.insist(fleet.site(depot), "POST", "/v1/facts/scan", "".join(scan.line() for scan in scans), seconds=180)
    setup(reply.status == 200, f"{depot} takes facts: {reply}")
    closed = fleet.insist(fleet.site(depot), "POST", "/v1/close", {"through": (step + 1) * STEP - 1, "streams": ["scan"]}, seconds=180)
    setup(closed.status == 200, f"{depot} closes: {closed}")
    return bool(reply.json["too_late"] == [line for line, scan in enumerate(scans) if not scan.counts()])


def strike(fleet: Fleet, dice: random.Random, stop: threading.Event) -> None:
    while not stop.wait(2):
        node = dice.choice(fleet.tallies if dice.random() < 0.5 else list(fleet.nodes))
        fault = dice.choice(["pause", "kill", "kill", "wipe"])
        say(fault, node)
        if fault == "pause":
            fleet.signal([node], signal.SIGSTOP)
            stop.wait(3)
            fleet.signal([node], signal.SIGCONT)
        else:
            fleet.kill(node)
            if fault == "wipe":
                fleet.wipe(node)
            fleet.start(node)
        until(lambda: not fleet.sick(whole=True), 180)


def alerts_through(fleet: Fleet, node: str, through: int) -> list[Alert]:
    found = []
    for event, _, data in fleet.events(node, "missing", 300):
        if event == "answer":
            found.append((data["row"]["parcel"], data["row"]["depot"], data["row"]["last_seen"]))
        elif event == "progress" and data["through"] >= through:
            break
    return found


def cpu_seconds(fleet: Fleet) -> dict[str, float]:
    spent: dict[str, float] = defaultdict(float)
    for name, node in fleet.nodes.items():
        fields = Path(f"/proc/{fleet.pid(name)}/stat").read_text().rsplit(")", 1)[1].split()
        spent[node["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return spent


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("product")
    parser.add_argument("seed", type=int)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--punctual", action="store_true")
    parser.add_argument("--parcels", type=int, default=1_000_000)
    options = parser.parse_args()
    dice = random.Random(options.seed)
    end = STEPS * STEP - 1
    lateness = 0 if options.punctual else LATENESS
    uploads: dict[tuple[str, int], list[Scan]] = defaultdict(list)
    expected: set[Alert] = set()
    for number in range(options.parcels):
        scans = journey(number, dice, options.punctual)
        expected |= alerts_of(scans, end - 24 * HOUR - lateness)
        for scan in scans:
            uploads[scan.depot, scan.upload_step].append(scan)

    fleet = LateFleet("late-scans", "--depots", len(DEPOTS), "--tallies", 3 if options.faults else 2, "--clock", "manual", "--depot-heap", "512m")
    added = fleet.insist(fleet.tallies, "PUT", "/v1/programs/missing?start=0", f".late scan {lateness}ms\n" + MISSING % "24h")
    setup(added.status == 201, f"the program is added: {added}")

    def play_steps(steps: range) -> int:
        with ThreadPoolExecutor(len(DEPOTS)) as pool:
            rounds = ([pool.submit(play, fleet, depot, step, uploads[depot, step]) for depot in DEPOTS] for step in steps)
            return sum(not reply.result() for replies in rounds for reply in replies)

    stop = threading.Event()
    nemesis = threading.Thread(target=strike, args=(fleet, dice, stop), daemon=True)
    if options.faults:
        nemesis.start()
        wrong_replies = play_steps(range(STEPS))
        stop.set()
        nemesis.join()
    else:
        wrong_replies = play_steps(range(WARM_STEPS))
        alerts_through(fleet, fleet.tallies[0], WARM_STEPS * STEP - 1)
        before = cpu_seconds(fleet)
        wrong_replies += play_steps(range(WARM_STEPS, STEPS))
    given = {node: alerts_through(fleet, node, end) for node in fleet.tallies}
    if not options.faults:
        facts = sum(len(scans) for (_, step), scans in uploads.items() if step >= WARM_STEPS)
        say(f"CPU-seconds for {facts:,} facts:", {role: round(spent - before[role], 1) for role, spent in cpu_seconds(fleet).items()})
    wrong_nodes = [node for node, alerts in given.items() if sorted(alerts) != sorted(expected)]
    verdict(wrong_nodes or wrong_replies, f"{len(expected):,} alerts; nodes with other answers: {wrong_nodes}; wrong replies: {wrong_replies}")


if __name__ == "__main__":
    main()
