#!/usr/bin/env python3
"""Runs `tallymark bench` with spares, makes one fault at a time, and prints how long `missing` waited after each.

A wait runs from when a close was due to its `progress`, at the first of the tally nodes. The benchmark checks the facts and answers.
A fault is `waves`, or KIND-ROLE. KIND is pause (for 2 s), kill or stop (by SIGTERM), and the process is then started again.
Or it is a fault that lasts 12 s: slow200 makes each sync take 200 ms more, and starve lets the process run for a tenth of the time.
slowpause is a pause while the spare's syncs take 50 to 200 ms more.
ROLE is owner, replica or spare, of the hub; or tally, of which each takes its turn.
A fault comes at a random moment of the second, unless that follows its name: `kill-owner@950` is 50 ms before a close.

Usage: lab/bench/waits_under_faults.py FAULT,... OPTION_OF_BENCH ...
"""
import contextlib
import datetime
import json
import os
import pathlib
import random
import re
import select
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from typing import Any

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
TALLYMARK = str(HOME / "bin/tallymark")
ALLOWANCE_SECONDS = 5
CALM_SECONDS = 12
PAUSE_SECONDS = 2
SECONDS_AFTER_FAULT = 3
LASTING_SECONDS = 12
SETTLING_SECONDS = 5
SLOW_SYNCS = HOME / "lab/bench/src/main/resources/dev/tallymark/bench/run/slow-syncs.c"
REPORTED = re.compile(r"close to progress: missing|ack |facts:|NOT LIVE|BEHIND|\d+ answers checked")


class Fleet:
    def __init__(self, folder: pathlib.Path, slow_syncs: pathlib.Path) -> None:
        self.slow_syncs = slow_syncs
        self.folder = folder
        self.cluster = json.loads((folder / "cluster.json").read_text())
        self.trust = ssl.create_default_context(cadata=self.cluster.get("authority"))
        self.nodes = {node["name"]: node for node in self.cluster["nodes"]}
        self.tallies = [name for name, node in self.nodes.items() if node["role"] == "tally"]
        self.waits: dict[int, int] = {}  # in ms, by the second at which the close was due
        for name in self.tallies:
            threading.Thread(target=self.subscribe, args=[name], daemon=True).start()

    def get(self, name: str, path: str) -> Any:
        headers = {"Authorization": "Bearer " + self.cluster["token"]}
        return urllib.request.urlopen(urllib.request.Request(self.nodes[name]["url"] + path, headers=headers), context=self.trust)

    def subscribe(self, name: str) -> None:
        unheard = int(time.time()) + 1
        while True:
            with contextlib.suppress(Exception), self.get(name, "/v1/programs/missing/answers") as lines:
                for line in lines:
                    if line.startswith(b'data: {"through"'):
                        while unheard <= min(time.time(), json.loads(line[6:])["through"] / 1000 + ALLOWANCE_SECONDS):
                            self.waits.setdefault(unheard, round(1000 * (time.time() - unheard)))
                            unheard += 1
            time.sleep(0.1)

    def node_in(self, role: str) -> Any:
        if role == "tally":
            self.tallies.append(self.tallies.pop(0))
            return self.nodes[self.tallies[-1]]
        with self.get(self.tallies[0], "/v1/fleet") as reply:
            hub = json.load(reply)["depots"][0]
        return self.nodes[hub["spares"][0] if role == "spare" else hub[role]]

    def suffer(self, fault: str) -> None:
        if fault == "waves":
            subprocess.run([HOME / "lab/checks/campaigns/restart_in_waves.py", self.folder], check=True)
            return
        kind, role = fault.split("-")
        node = self.node_in(role)
        if kind.startswith("slow"):
            control = self.slow_syncs / node["name"]
            control.write_text(f"{kind[4:]} {kind[4:]}")
            time.sleep(LASTING_SECONDS)
            control.unlink()
            return
        process = os.pidfd_open(int(pathlib.Path(node["pid_file"]).read_text()))
        if kind == "starve":
            starve(process)
            os.close(process)
            return
        signal.pidfd_send_signal(process, {"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "stop": signal.SIGTERM}[kind])
        time.sleep(PAUSE_SECONDS)
        if kind == "pause":
            signal.pidfd_send_signal(process, signal.SIGCONT)
        else:
            select.select([process], [], [])
            subprocess.run([TALLYMARK, "up", "--dir", self.folder], check=True, stdout=subprocess.DEVNULL)
        os.close(process)

    def waits_since(self, began: float) -> dict[int, int]:
        closes = range(int(began) + 1, int(time.time()) + 1)
        deadline = time.time() + 30
        while closes[-1] not in self.waits and time.time() < deadline:
            time.sleep(0.05)
        return {close: self.waits[close] for close in closes}


def starve(process: int) -> None:
    end = time.time() + LASTING_SECONDS
    while time.time() < end:
        signal.pidfd_send_signal(process, signal.SIGSTOP)
        time.sleep(random.uniform(0.06, 0.12))
        signal.pidfd_send_signal(process, signal.SIGCONT)
        time.sleep(0.01)


def measure(fleet: Fleet, faults: list[str]) -> None:
    began = time.time() + 1
    time.sleep(CALM_SECONDS)
    calm = fleet.waits_since(began).values()
    print(f"calm: median {statistics.median(calm):.0f}, worst {max(calm)} ms", flush=True)
    for fault in faults:
        name, _, phase = fault.partition("@")
        slow_spare = fleet.slow_syncs / fleet.node_in("spare")["name"] if name.startswith("slowpause") else None
        if slow_spare:
            slow_spare.write_text("50 200")
            time.sleep(SETTLING_SECONDS)
        time.sleep((int(phase) / 1000 - time.time()) % 1 if phase else random.random())
        began = time.time()
        if slow_spare:
            fleet.suffer(name.removeprefix("slow"))
            time.sleep(SETTLING_SECONDS)
            print(f"{fault}:", *fleet.waits_since(began).values(), flush=True)
            slow_spare.unlink()
            continue
        fleet.suffer(name)
        time.sleep(SECONDS_AFTER_FAULT)
        waits = fleet.waits_since(began)
        if name.startswith(("slow", "starve")):
            early = [wait for close, wait in waits.items() if close < began + SETTLING_SECONDS]
            later = [wait for close, wait in waits.items() if SETTLING_SECONDS <= close - began < LASTING_SECONDS]
            print(f"{fault}: worst {max(early)}, after {SETTLING_SECONDS} s median {statistics.median(later):.0f}, worst {max(later)}", flush=True)
            continue
        worst = sorted(sorted(waits, key=lambda close: waits[close])[-3:])
        print(f"{fault}:", *(f"{waits[close]}@{close - began:.1f}s" for close in worst), flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        log = pathlib.Path(scratch, "log")
        environment = {**os.environ, "TALLYMARK_JAVA_OPTIONS": "-Djava.io.tmpdir=" + scratch}
        if "slow" in sys.argv[1]:
            library = scratch + "/slow-syncs.so"
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, SLOW_SYNCS, "-ldl"], check=True)
            environment |= {"LD_PRELOAD": library, "TALLYMARK_SLOW_SYNCS": scratch}
        command = [TALLYMARK, "bench", "--spares=1", "--attach=2", *sys.argv[2:]]
        with log.open("w") as out, subprocess.Popen(command, env=environment, stdout=out, stderr=out) as bench:
            while not (start := re.search("measuring from (.*)Z", log.read_text())):
                assert bench.poll() is None, log.read_text()
                time.sleep(0.5)
            time.sleep(max(0, datetime.datetime.fromisoformat(start[1] + "+00:00").timestamp() - time.time()))
            measure(Fleet(next(pathlib.Path(scratch).glob("*/fleet")), pathlib.Path(scratch)), sys.argv[1].split(","))
        print(*(" ".join(line.split()) for line in log.read_text().splitlines() if REPORTED.match(line)), sep="\n")
        sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
