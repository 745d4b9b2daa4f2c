#!/usr/bin/env python3
"""Runs `tallymark bench`, and prints what a site's machines cost while it measures, by kind of thread.

The figures are ms of CPU a second, from each thread's `schedstat`. They leave out the office. Needs Linux.
TALLYMARK_HOME names another checkout to measure.

Usage: lab/bench/site_cost.py --seconds=N OPTION_OF_BENCH ...
"""
import collections
import contextlib
import datetime
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
KINDS = {"vert.x-event": "first", "feed-": "feeds", "disk": "syncs", "sync-mark": "syncs", "disclosure": "ledger", "C1": "jvm", "C2": "jvm", "VM Thread": "jvm"}
REPORTED = re.compile(r"close to progress: missing|NOT LIVE|BEHIND|\d+ answers checked")


def nanos_by_thread(processes: list[pathlib.Path]) -> dict[tuple[str, str], int]:
    used = {}
    for process in processes:
        for thread in process.glob("task/*"):
            with contextlib.suppress(OSError):
                name = (thread / "comm").read_text()
                kind = next((kind for start, kind in KINDS.items() if name.startswith(start)), "others")
                used[kind, thread.name] = int((thread / "schedstat").read_text().split()[0])
    return used


def processes_of(files: list[pathlib.Path]) -> list[pathlib.Path]:
    return [pathlib.Path("/proc", file.read_text().strip()) for file in files]


def private_mib(process: pathlib.Path) -> float:
    return int(re.findall(r"Pss_Anon: +(\d+)", (process / "smaps_rollup").read_text())[0]) / 1024


def measure(run: pathlib.Path, seconds: int) -> None:
    files = list(run.glob("d[0-9]*.pid"))
    sites = len({file.stem.split("-")[0] for file in files})
    depots, tallies = processes_of(files), processes_of(list(run.glob("t[0-9]*.pid")))
    before, tallies_before = nanos_by_thread(depots), nanos_by_thread(tallies)
    time.sleep(seconds)
    millis: dict[str, float] = collections.defaultdict(float)
    for thread, nanos in nanos_by_thread(depots).items():
        millis[thread[0]] += (nanos - before.get(thread, 0)) / 1e6 / seconds / sites
    at_tallies = sum(nanos - tallies_before.get(thread, 0) for thread, nanos in nanos_by_thread(tallies).items() if thread[0] != "jvm")
    kinds = ", ".join(f"{kind} {millis[kind]:.1f}" for kind in sorted(millis))
    print(f"a site: {sum(millis.values()):.1f} ({kinds}), {sum(map(private_mib, depots)) / sites:.0f} MiB", flush=True)
    print(f"the tally nodes, without the compilers: {at_tallies / 1e6 / seconds:.0f}", flush=True)


def main() -> None:
    seconds = int(sys.argv[1].removeprefix("--seconds="))
    with tempfile.TemporaryDirectory() as scratch:
        log = pathlib.Path(scratch, "log")
        environment = {**os.environ, "TALLYMARK_JAVA_OPTIONS": "-Djava.io.tmpdir=" + scratch}
        command = [str(HOME / "bin/tallymark"), "bench", f"--seconds={seconds + 2}", *sys.argv[2:]]
        with log.open("w") as out, subprocess.Popen(command, env=environment, stdout=out, stderr=out) as bench:
            while not (start := re.search("measuring from (.*)Z", log.read_text())):
                assert bench.poll() is None, log.read_text()
                time.sleep(0.5)
            time.sleep(max(0, datetime.datetime.fromisoformat(start[1] + "+00:00").timestamp() + 0.75 - time.time()))
            measure(next(pathlib.Path(scratch).glob("*/fleet/run")), seconds)
        print(*(" ".join(line.split()) for line in log.read_text().splitlines() if REPORTED.match(line)), sep="\n")
        sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
