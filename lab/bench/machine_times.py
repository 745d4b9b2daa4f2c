#!/usr/bin/env python3
"""Says where the time of a fleet's machines goes: computing, sending, on disk or idle. Linux only.

    machine_times.py record FLEET > HOST.jsonl     # on each machine, until it is ended
    machine_times.py report FROM UNTIL *.jsonl     # between two Unix times; --threads adds the tally nodes' threads
"""
import argparse
import json
import re
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Dict, List

Counters = Dict[str, float]

PROCESSOR = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS = 100.0


def rows(path: str) -> List[List[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine() -> Counters:
    found = {name: int(ticks) / TICKS for name, ticks in zip(PROCESSOR, rows("/proc/stat")[0][1:])}
    for row in rows("/proc/net/dev")[2:]:
        found[f"in {row[0]}"], found[f"out {row[0]}"] = int(row[1]), int(row[9])
    disks = [row for row in rows("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    found["disk read"] = 512 * sum(int(row[5]) for row in disks)
    found["disk written"] = 512 * sum(int(row[9]) for row in disks)
    found["disk busy"] = sum(int(row[12]) for row in disks) / 1000
    found["major faults"] = next(int(row[1]) for row in rows("/proc/vmstat") if row[0] == "pgmajfault")
    found.update({row[0]: 1024 * int(row[1]) for row in rows("/proc/meminfo") if row[0] in ("MemTotal", "AnonPages", "Mapped")})
    return found


def node(name: str, process: Path) -> Counters:
    """Keys name the process and thread, so that one that begins or ends disturbs no difference."""
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    found = {f"node {name}#{process.name}": (int(fields[11]) + int(fields[12])) / TICKS}
    if re.fullmatch(r"t\d+", name):
        for thread in (process / "task").iterdir():
            label = (thread / "comm").read_text().strip()
            ran, queued, _ = (thread / "schedstat").read_text().split()
            found[f"ran {label}#{thread.name}"], found[f"queued {label}#{thread.name}"] = int(ran) / 1e9, int(queued) / 1e9
    return found


def record(fleet: Path, seconds: float) -> None:
    while True:
        # Closes fall on full seconds, so this keeps out of their way.
        time.sleep(seconds - (time.time() - 0.6) % seconds)
        sample = {"at": time.time(), **machine()}
        for pid_file in fleet.glob("run/*.pid"):
            try:
                sample.update(node(pid_file.stem, Path("/proc", pid_file.read_text().strip())))
            except OSError:
                continue  # The node or one of its threads has just ended.
        print(json.dumps(sample), flush=True)


def growth(samples: List[Counters]) -> Counters:
    grown: Counters = defaultdict(float)
    latest = dict(samples[0])
    for sample in samples[1:]:
        for key, value in sample.items():
            grown[key.rpartition("#")[0] or key] += value - latest.get(key, value)
        latest.update(sample)
    return grown


def report(host: str, samples: List[Counters], threads: bool) -> None:
    grown = growth(samples)
    span, all_cores = grown["at"], sum(grown[name] for name in PROCESSOR)
    shares = [grown["user"] + grown["nice"], grown["system"], grown["irq"] + grown["softirq"], grown["steal"], grown["iowait"], grown["idle"]]
    nodes = sum(value for key, value in grown.items() if key.startswith("node "))
    network = [max(value for key, value in grown.items() if key.startswith(way) and key != way + "lo") for way in ("in ", "out ")]
    memory = max((sample["AnonPages"] + sample["Mapped"]) / sample["MemTotal"] for sample in samples)
    print(f"{host:10}" + "".join(f"{100 * share / all_cores:8.1f}" for share in shares) + f"{nodes / span:8.2f}"
          + "".join(f"{count / span / 1e6:8.1f}" for count in [*network, grown["disk read"], grown["disk written"]])
          + f"{100 * grown['disk busy'] / span:8.0f}{100 * memory:8.0f}{grown['major faults']:8.0f}")
    busy = sorted((key[4:] for key in grown if key.startswith("ran ") and grown[key] > span / 50), key=lambda label: -grown["ran " + label])
    for label in busy if threads else []:
        print(f"    {label:18} ran on {grown['ran ' + label] / span:.2f} cores, and queued for {grown['queued ' + label] / span:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    recording = verbs.add_parser("record")
    recording.add_argument("fleet", type=Path)
    recording.add_argument("--every", type=float, default=2, metavar="SECONDS")
    reporting = verbs.add_parser("report")
    reporting.add_argument("start", type=float)
    reporting.add_argument("until", type=float)
    reporting.add_argument("files", type=Path, nargs="+")
    reporting.add_argument("--threads", action="store_true")
    options = parser.parse_args()
    if options.verb == "record":
        record(options.fleet, options.every)
    print(f"{'':10}{'% of all cores':^48}{'cores':>8}{'MB/s':^32}{'% disk':>8}{'% of':>8}{'major':>8}")
    columns = ["user", "kernel", "irq", "stolen", "disk", "idle", "nodes", "in", "out", "read", "written", "busy", "memory", "faults"]
    print(f"{'':10}" + "".join(f"{column:>8}" for column in columns))
    for file in options.files:
        samples = [json.loads(line) for line in file.read_text().split("\n")[:-1]]
        within = [sample for sample in samples if options.start <= sample["at"] <= options.until]
        if len(within) < 2:
            print(f"{file} has too few samples of that time", file=sys.stderr)
        else:
            report(file.stem, within, options.threads)


if __name__ == "__main__":
    main()
