#!/usr/bin/env python3
"""Runs `tallymark bench`, kills one tally node at a time, and prints how long each takes to serve and to be a full copy again.

A fault is `kill`, or `empty`, which also deletes the node's data. Meanwhile it prints what the node awaits, and the cores of its busiest threads.
With `kill@2` the node comes back on two cores, so that it has as much to catch up with for each core as in a larger fleet.
The benchmark checks the answers, and its --seconds must leave time for all faults.

Usage: lab/bench/tally_rejoin.py FAULT,... OPTION_OF_BENCH ...
"""
import collections
import contextlib
import datetime
import json
import os
import pathlib
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from typing import Any

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
TALLYMARK = str(HOME / "bin/tallymark")
CALM_SECONDS = 10
AWAY_SECONDS = 10
LINE_SECONDS = 6
REPORTED = re.compile(r"close to progress: (missing|narrow)|analysts: |all live|NOT LIVE|BEHIND|\d+ answers checked")


def health_of(node: Any) -> Any:
    try:
        with urllib.request.urlopen(node["url"] + "/v1/health", timeout=10) as reply:
            return json.load(reply)
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)
    except OSError:
        return {}


def thread_seconds(node: Any) -> dict[tuple[str, str], float]:
    """By name and id."""
    seconds = {}
    with contextlib.suppress(OSError):
        for task in pathlib.Path("/proc", pathlib.Path(node["pid_file"]).read_text().strip(), "task").iterdir():
            seconds[(task / "comm").read_text().strip(), task.name] = int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def cores(before: dict[tuple[str, str], float], after: dict[tuple[str, str], float], seconds: float) -> str:
    used = collections.defaultdict(list)
    for thread, total in after.items():
        used[re.sub(r"shard-\d+-", "twin-", thread[0])].append((total - before.get(thread, 0)) / seconds)
    first = max(used["vert.x-eventloo"], default=0)
    return f"first {first:.2f} twin {sum(used['twin-normal']):.2f} workers {sum(used['work-normal']):.2f}"


def rejoin(folder: pathlib.Path, node: Any, fault: str, bench: subprocess.Popen[bytes]) -> None:
    before = thread_seconds(node)
    time.sleep(CALM_SECONDS)
    print(f"{node['name']} before: {cores(before, thread_seconds(node), CALM_SECONDS)}")
    process = os.pidfd_open(int(pathlib.Path(node["pid_file"]).read_text()))
    signal.pidfd_send_signal(process, signal.SIGKILL)
    select.select([process], [], [])
    os.close(process)
    kind, _, core_count = fault.partition("@")
    pinning = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[: int(core_count)]))] if core_count else []
    if kind == "empty":
        shutil.rmtree(node["data"])
    time.sleep(AWAY_SECONDS)
    began = printed = time.time()
    served = "never"
    before = {}
    with subprocess.Popen([*pinning, TALLYMARK, "up", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        while not (health := health_of(node)).get("whole") and bench.poll() is None:
            if health.get("status") == "serving" and served == "never":
                served = f"{time.time() - began:.1f} s"
            if health and time.time() - printed >= LINE_SECONDS:
                after = thread_seconds(node)
                awaited = "; ".join(step.split(": ", 1)[1] for step in health.get("awaits", []) if "normal" in step)
                print(f"{time.time() - began:3.0f} {cores(before, after, time.time() - printed)} {awaited}", flush=True)
                before, printed = after, time.time()
            time.sleep(0.25)
        whole = f"{time.time() - began:.1f} s" if health.get("whole") else "never"
    print(f"{fault}: served after {served}, whole after {whole}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        log = pathlib.Path(scratch, "log")
        environment = {**os.environ, "TALLYMARK_JAVA_OPTIONS": "-Djava.io.tmpdir=" + scratch}
        with log.open("w") as out, subprocess.Popen([TALLYMARK, "bench", *sys.argv[2:]], env=environment, stdout=out, stderr=out) as bench:
            while not (start := re.search("measuring from (.*)Z", log.read_text())):
                assert bench.poll() is None, log.read_text()
                time.sleep(0.5)
            time.sleep(max(0, datetime.datetime.fromisoformat(start[1] + "+00:00").timestamp() - time.time()))
            folder = next(pathlib.Path(scratch).glob("*/fleet"))
            tallies = [node for node in json.loads((folder / "cluster.json").read_text())["nodes"] if node["role"] == "tally"]
            for node, fault in zip(reversed(tallies), sys.argv[1].split(","), strict=False):
                rejoin(folder, node, fault, bench)
        print(*(" ".join(line.split())[:120] for line in log.read_text().splitlines() if REPORTED.match(line)), sep="\n")
        sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
