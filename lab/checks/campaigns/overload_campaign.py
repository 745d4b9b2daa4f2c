#!/usr/bin/env python3
"""overload_campaign.py PRODUCT SEED [SCENE...] [--scale FACTOR]

Overloads fleets with small heaps, and takes a node away at the worst moment. No node may end by itself, no sound program may be suspended,
all must become whole, and every node's answers must be those of SQLite over the scans that were sent. Waits are printed, and not judged.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from harness import Fleet, say, setup, until, verdict
from overload_model import ARRIVALS, DEPOTS, RELABELLED, RUNAWAY, Program, Row, Scan, Traffic, missing, sample

PATIENCE = 300
SCANS_A_CALL = 20_000
MISSING = missing("missing")


class Broken(Exception):
    pass


class Overload:
    """One fleet of two shards under a manual clock, and all that it was sent."""

    def __init__(self, scene: str, tallies: int, heap: str) -> None:
        options = ["--depots", 2, "--tallies", tallies, "--shards", 2, "--clock", "manual", "--tally-heap", heap, "--depot-heap", "512m", "--busy-depots"]
        self.fleet = Fleet(scene, *options)
        self.traffic = Traffic(ARGS.seed)
        self.programs: list[Program] = []
        self.away: set[str] = set()
        self.closed = 0
        self.threads = ThreadPoolExecutor(8)

    def deploy(self, *programs: Program) -> None:
        for program in programs:
            self.put(program.name, program.source)
            self.programs.append(program)

    def put(self, name: str, source: str) -> None:
        reply = self.fleet.insist(self.present(), "PUT", f"/v1/programs/{name}", source, timeout=60, seconds=PATIENCE)
        setup(reply.status in (200, 201), f"{name}: {reply}")

    def play(self, minutes: int, parcels: int, lost_share: float = 0.001, busy_scans: int = 0, seconds_each: float = 0) -> None:
        """Sends and closes so many minutes. Each is made while the last is on its way."""
        sending: list[Future[None]] = []
        for _ in range(minutes):
            ends = time.time() + seconds_each
            scans = self.traffic.next_minute(int(parcels * ARGS.scale), lost_share, busy_scans)
            for one in sending:
                one.result()
            sending = [self.threads.submit(self.send, depot, scans, self.traffic.closed()) for depot in DEPOTS]
            time.sleep(max(0, ends - time.time()))
        for one in sending:
            one.result()

    def send(self, depot: str, scans: list[Scan], through: int) -> None:
        lines = [scan.line() for scan in scans if scan.depot == depot]
        calls: list[tuple[str, object]] = [("/v1/facts/scan", "".join(lines[at:][:SCANS_A_CALL])) for at in range(0, len(lines), SCANS_A_CALL)]
        for path, body in calls + [("/v1/close", {"through": through})]:
            reply = self.fleet.insist(self.fleet.site(depot), "POST", path, body, timeout=60, seconds=PATIENCE)
            if reply.status != 200:
                raise Broken(f"{path} at {depot}: {reply}")
        self.closed = through

    def present(self) -> list[str]:
        return [node for node in self.fleet.tallies if node not in self.away]

    def kill(self, node: str, wipe: bool = False) -> None:
        self.away.add(node)
        self.fleet.kill(node)
        if wipe:
            self.fleet.wipe(node)
        say(node, "is emptied" if wipe else "is killed")

    def start(self, node: str) -> None:
        self.fleet.start(node)
        if not until(lambda: self.fleet.health(node).status != 0, PATIENCE):
            raise Broken(f"{node} did not start: {self.fleet.grep(node, 'Error')}")
        self.away.remove(node)

    def progress(self, node: str) -> dict[str, int]:
        listed = self.fleet.ask(node, "GET", "/v1/fleet/programs", timeout=20).json.get("programs", [])
        reached = {one["name"]: one.get("through") or 0 for one in listed}
        return {program.name: reached.get(program.name, 0) for program in self.programs}

    def wait(self, what: str, condition: Callable[[], object]) -> None:
        began = time.time()

        def is_met() -> object:
            self.check_health()
            return condition()

        if not until(is_met, PATIENCE, 0.5):
            states = {node: (self.progress(node), self.fleet.health(node).json) for node in self.present()}
            raise Broken(f"not in {PATIENCE} s: {what}. All is closed through {self.closed}: {states}")
        say(f"{what}, after {time.time() - began:.0f} s")

    def check_health(self) -> None:
        for node in self.present():
            if not self.fleet.pid(node):
                raise Broken(f"{node} has ended: {self.fleet.grep(node, 'OutOfMemoryError', 'ERROR')}")
            if said := self.fleet.grep(node, *(f"suspended {program.name}:" for program in self.programs)):
                raise Broken(f"{node} suspended a sound program: {said}")

    def await_progress(self, node: str) -> None:
        self.wait(f"{node} has caught up", lambda: min(self.progress(node).values()) >= self.closed)

    def await_whole(self, *nodes: str) -> None:
        self.wait(f"{' and '.join(nodes)} whole", lambda: all(self.fleet.health(node).json.get("whole") for node in nodes))

    @contextlib.contextmanager
    def timing(self, node: str, program: Program) -> Iterator[None]:
        """Prints how long the closes of this block took to reach a subscriber."""
        closed_at: dict[int, float] = {}
        waits: list[float] = []
        over = threading.Event()
        told = [self.closed]

        def watch() -> None:
            while not over.wait(0.01):
                closed_at.setdefault(self.closed, time.time())

        def listen() -> None:
            for event, _, data in self.fleet.events(node, program.name, 10 * PATIENCE, stop=over.is_set):
                if event == "progress":
                    waits.extend(time.time() - closed_at.pop(close) for close in list(closed_at) if told[0] < close <= data["through"])
                    told[0] = data["through"]

        for job in (watch, listen):
            threading.Thread(target=job, daemon=True).start()
        yield
        until(lambda: told[0] >= self.closed, PATIENCE)
        over.set()
        waits.sort()
        if waits:
            say(f"{program.name} at {node}: {len(waits)} closes waited {waits[len(waits) // 2]:.2f} s at the median, and {waits[-1]:.2f} s at most")

    def answers(self, node: str, program: Program) -> list[Row]:
        """It reads large pieces, since there are millions."""
        rows, rest = [], b""
        with contextlib.closing(self.fleet.link(node, PATIENCE)) as link:
            link.request("GET", f"/v1/programs/{program.name}/answers", headers={"Authorization": "Bearer " + self.fleet.analyst})
            reply = link.getresponse()
            while piece := reply.read1(1 << 20):
                *lines, rest = (rest + piece).split(b"\n")
                for data in (json.loads(line[5:]) for line in lines if line.startswith(b"data:")):
                    if "row" in data:
                        rows.append(tuple(data["row"].values()))
                    elif data.get("through", 0) >= self.closed:
                        return rows
        raise Broken(f"{program.name} at {node} did not reach the last close")

    def judge(self) -> None:
        expected = self.threads.submit(self.traffic.expected, self.programs)
        for node in self.present():
            self.await_progress(node)
        for program in self.programs:
            wanted = expected.result()[program.name]
            setup(wanted, f"{program.name} should have no answers")
            for node in self.present():
                got = self.answers(node, program)
                if len(got) != len(wanted) or set(got) != wanted:
                    lacks, false = sorted(wanted - set(got))[:3], sorted(set(got) - wanted)[:3]
                    raise Broken(f"{program.name} at {node} has {len(got)} answers for {len(wanted)}. It lacks {lacks}, and should not have {false}")
        self.check_health()
        say(f"{sum(map(len, expected.result().values())):,} answers over {self.traffic.parcels:,} parcels are right at {', '.join(self.present())}")


def backlog(run: Overload) -> None:
    """A node returns to a backlog, and then to ten times that. It is killed again on its way, and left alone as soon as it says that it may be."""
    run.deploy(MISSING, RELABELLED)
    for minutes in (30, 300):
        run.await_whole("t0", "t1")
        run.kill("t1")
        run.play(minutes, 20_000)
        run.await_progress("t0")
        run.start("t1")
        time.sleep(minutes / 30)
        run.check_health()
        run.kill("t1")
        run.start("t1")
        run.await_whole("t1")
    run.kill("t0")
    run.play(70, 1_000)


def rate(run: Overload) -> None:
    """Ten times the rate, with many answers. A node is emptied at the peak, and another is lost for good once that is whole."""
    run.deploy(MISSING, RELABELLED, ARRIVALS, *map(sample, range(40)))
    run.play(15, 1_500, seconds_each=1)
    with run.timing("t2", ARRIVALS):
        peak = run.threads.submit(run.play, 90, 15_000, seconds_each=1)
        time.sleep(25)
        run.kill("t0", wipe=True)
        run.start("t0")
        run.await_whole("t0")
        run.kill("t1")
        peak.result()
    run.await_whole(*run.present())


def runaway(run: Overload) -> None:
    """A runaway and a backfill begin together beside a live program, and a node is killed in the midst of them."""
    run.deploy(ARRIVALS)
    run.play(150, 20_000)
    run.await_progress("t0")
    run.await_whole("t0", "t1")
    with run.timing("t0", ARRIVALS):
        live = run.threads.submit(run.play, 45, 500, seconds_each=1)
        run.put("runaway", RUNAWAY)
        run.deploy(RELABELLED, MISSING)
        time.sleep(6)
        run.kill("t1")
        run.start("t1")
        run.await_whole("t1")
        live.result()
    run.await_progress("t1")
    setup(run.fleet.insist("t0", "DELETE", "/v1/programs/runaway").status < 300, "the runaway was not deleted")


def busy_keys(run: Overload) -> None:
    """Most scans are of one parcel. A node is killed just as the close comes that decides them all."""
    run.deploy(MISSING, RELABELLED, ARRIVALS)
    run.play(40, 2_000, busy_scans=25_000)
    run.await_whole("t0", "t1")
    run.play(59, 0)
    run.kill("t1")
    run.play(5, 0)
    run.start("t1")
    run.await_whole("t0", "t1")


def storm(run: Overload) -> None:
    """Every parcel is lost, and three programs say so within moments. One node is killed in the storm, and one is emptied after it."""
    run.deploy(*(missing(f"missing{minutes}", minutes) for minutes in (58, 59, 60)))
    run.play(4, 100_000, lost_share=1)
    run.play(57, 0)
    run.await_whole(*run.present())
    run.play(4, 0)
    time.sleep(2)
    run.kill("t0")
    run.start("t0")
    run.await_whole("t0")
    run.kill("t1", wipe=True)
    run.start("t1")
    run.await_whole(*run.present())


# With the number of tally nodes, and their heap.
SCENES: dict[str, tuple[Callable[[Overload], None], int, str]] = {
    "backlog": (backlog, 2, "448m"),
    "rate": (rate, 4, "384m"),
    "runaway": (runaway, 2, "512m"),
    "busy-keys": (busy_keys, 2, "320m"),
    "storm": (storm, 3, "320m"),
}


def main() -> None:
    findings = []
    for name in ARGS.scenes or SCENES:
        scene, tallies, heap = SCENES[name]
        say(f"=== {name}")
        run = Overload(name, tallies, heap)
        try:
            scene(run)
            run.judge()
        except Broken as found:
            say("BROKEN:", found)
            findings.append(name)
        finally:
            run.threads.shutdown(wait=False, cancel_futures=True)
            run.fleet.down()
    verdict(findings, f"the scenes {', '.join(findings or ARGS.scenes or SCENES)}")


parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("product")
parser.add_argument("seed", type=int)
parser.add_argument("scenes", nargs="*", metavar="SCENE")
parser.add_argument("--scale", type=float, default=1, help="multiplies the parcels")
ARGS = parser.parse_args()
if not set(ARGS.scenes) <= set(SCENES):
    parser.error("the scenes are " + ", ".join(SCENES))
main()
