#!/usr/bin/env python3
"""Runs real fleets under load and faults, records what their clients send and get, and holds that against PROMISES.md.

Exits with 0 if every promise that was exercised held, 1 if one is broken, and 2 if the check itself failed or was cut short.
"""
import argparse
import functools
import gc
import math
import os
import re
import shutil
import signal
import sys
import tempfile
import time
import unittest
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

sys.dont_write_bytecode = True
os.environ.setdefault("TALLYMARK_NO_BUILD", "1")

import forgeries
import history
import scenario
from judge_operations import judge

HOME = Path(__file__).resolve().parents[3]
PROMISES = Path(__file__).with_name("PROMISES.md")


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=Path, metavar="PRODUCT_DIR", nargs="?", default=HOME, help="a built checkout (default: this one)")
    parser.add_argument("--seed", type=int, action="append", help="may be repeated (default: 1)")
    parser.add_argument("--seconds", type=int, help="how long each scenario begins new faults (default: 100, and 40 for the self-test)")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keeps each scenario's record and its nodes' logs there")
    parser.add_argument("--only", action="append", choices=scenario.SCENARIOS, help="runs this scenario; may be repeated")
    parser.add_argument("--episode", action="append", choices=scenario.EPISODES, help="makes only these faults; may be repeated")
    parser.add_argument("--upgrade-from", type=Path, metavar="OLDER_DIR", help="a built checkout of an older version, for the scenario `upgrade`")
    parser.add_argument("--depots", type=int, default=100, help="how many found the fleet of the scenario `large` (default: 100)")
    parser.add_argument("--jobs", type=int, default=2, help="fleets at a time (default: 2)")
    parser.add_argument("--minutes", type=float, default=math.inf, help="begins no run after that long. SIGTERM also ends those under way. Both list what did not run")
    parser.add_argument("--judge", type=Path, action="append", metavar="RECORD", help="runs nothing, and judges a record that was kept")
    # Shows that the checks can fail. It is off because it tests the checker and not the product.
    # Turn it on after changing a check. Its runs are in
    # journal/bugs/checks-from-outside-a-second-time.md; it has no other gain to measure.
    parser.add_argument("--selftest", action="store_true", help="forges the records of short runs in many ways, each of which must be caught")
    return parser.parse_args()


def play(product, name, seed, seconds, root, episodes, older, depots):
    root.mkdir()
    scenario.Run(product, name, seed, seconds, root, episodes, older, depots).play()
    return root / "record.jsonl"


def assess(record):
    entries = history.read(record)
    count = Counter(entry["kind"] + ("" if entry.get("status", 200) in (200, 201) else " refused") for entry in entries)
    loads = [entry["load"] for entry in entries if entry["kind"] == "healed"] or [0]
    faults = [(entry["begun"], entry["t"]) for entry in entries if entry["kind"] == "fault"]
    amid = Counter(entry["kind"] for entry in entries if entry["kind"] in ("deploy", "replace", "restore") and entry["status"] in (200, 201)
                   and any(begun <= entry["t"] and entry["sent"] <= ended for begun, ended in faults))
    summary = (f"{count['episode']} episodes with {count['fault']} faults, {count['answer']} answers read, {count['replace'] + count['restore']} replacements, "
               f"{count['table']} tables, {count['priority']} changes of priority, {count['suspend']} suspensions, {count['deploy']} programs, "
               f"{count['ask']} questions, {count['why']} explanations; load {min(loads):.0f} to {max(loads):.0f}. "
               f"{amid['deploy']} programs and {amid['replace'] + amid['restore']} replacements met a fault, and were confirmed")
    return record.parent.name, summary, judge(entries)


def play_in_time(deadline, run):
    if time.time() > deadline:
        return None
    began = time.time()
    name, summary, verdict = assess(record := play(*run))
    if not verdict.findings:
        shutil.rmtree(record.parent / "fleet/data", ignore_errors=True)
    print(f"{name} is done after {time.time() - began:.0f} s, with {len(verdict.findings)} kinds of finding", *(
        f"  {promises}: {finding}: {details[0][:600]}" for (promises, finding), details in verdict.findings.items()), sep="\n", file=sys.stderr, flush=True)
    return name, summary, verdict


def play_all(pool, runs, minutes):
    results = []
    try:
        for result in pool.imap_unordered(functools.partial(play_in_time, time.time() + 60 * minutes), runs):
            results += filter(None, [result])
    except (SystemExit, KeyboardInterrupt):
        pass
    done = {name for name, _, _ in results}
    return report(sorted(results, key=lambda result: result[0]), [root.name for _, _, _, _, root, *_ in runs if root.name not in done])


def report(results, not_run=()):
    exercised, broken = Counter(), Counter()
    for name, summary, verdict in results:
        print(f"\n{name}: {summary}")
        for (promises, finding), details in sorted(verdict.findings.items()):
            print(f"  BROKEN {promises}: {finding} ({len(details)} times)")
            for detail in details[:2]:
                print("      " + detail[:900])
            broken.update(promises.split())
        for promises, count in verdict.exercised.items():
            exercised.update(dict.fromkeys(promises.split(), count))
    print()
    unexercised = []
    for promise, text in re.findall(r"^- \*\*(\w+)\*\* (.*)", PROMISES.read_text(), re.MULTILINE):
        state = "BROKEN" if broken[promise] else "held" if exercised[promise] else "not exercised"
        print(f"{promise:4} {state:13} {exercised[promise] or '':>8}  {text[:90]}…")
        unexercised += [promise] * (not exercised[promise])
    print(f"\nNot exercised: {' '.join(unexercised)}")
    if not_run:
        print(f"Not run, or cut short: {' '.join(not_run)}")
    if broken["harness"]:
        print("\nThe check itself failed, so the list above is incomplete.")
    return 1 if set(broken) - {"harness"} else 2 if broken or not_run else 0


def main():
    given = arguments()
    gc.set_threshold(1_000_000)  # a record is millions of objects that stay, and searching them took two fifths of the judge's time
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))  # so that every fleet is taken down
    if given.judge and not given.selftest:
        with Pool(given.jobs) as pool:
            return report(pool.map(assess, given.judge, 1))
    if given.selftest and not unittest.main("test_starts", argv=["test_starts"], exit=False).result.wasSuccessful():
        return 1
    product, root = given.product.resolve(), (given.keep or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    older = (given.upgrade_from or product).resolve()
    root.mkdir(parents=True, exist_ok=True)
    try:
        # Each run has a process of its own, since some make mounts that must end with them.
        with Pool(given.jobs, signal.signal, (signal.SIGINT, signal.SIG_IGN), maxtasksperchild=1) as pool:
            names = given.only or (sorted({name for _, name, _ in forgeries.FORGERIES}) if given.selftest else scenario.DEFAULT + ["upgrade"] * bool(given.upgrade_from))
            runs = [(product, name, seed, given.seconds or (40 if given.selftest else 100), root / f"{name}-{seed}", given.episode, older, given.depots)
                    for seed in given.seed or [1] for name in names]
            if given.selftest:
                return forgeries.try_all(given.judge or pool.starmap(play, runs, 1), pool)
            return play_all(pool, runs, given.minutes)
    finally:
        if not given.keep:
            shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
