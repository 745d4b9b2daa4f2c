#!/usr/bin/env python3
"""The independent check (README.md). Exits with 1 if a promise is broken, and otherwise with 2 if a time limit was missed on an overloaded machine."""
import argparse
import os
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

import blinding
import doctor
import lanes
import longlife
import midway
import revisions
import scenarios
import sites
import wording
from clients import now
from fleet import tallymark
from judge import Judge
from model import HOME
from trial import Trial

LANES = [["pairs"], ["twins"], ["spares", "outages"], ["wall", "rot"], ["roster", "spill"], ["interface", "overlap"],
         ["sharing"], ["retention"], ["moves"], ["quotas", "backlog"], ["priorities"], ["starts", "holiday"], ["lookback"], ["writeoff"],
         ["midway"], ["burst"], ["resumes"], ["delivered"], ["deadlines"],
         ["versions"], ["rewrites"], ["rolling"], ["questions"], ["growth"], ["blinding"], ["splits", "reasons"]]
LIMIT = 320
WIND_UP = 120


def interrupt(*_):
    raise TimeoutError("the check ran out of time, or was stopped")


def play(name, seed, keep, seconds):
    root = Path(tempfile.mkdtemp(prefix=f"tallymark-check-{name}-"))
    trial = Trial(root, seed)
    stops = (signal.SIGALRM, signal.SIGTERM, signal.SIGINT)
    for number in stops:
        signal.signal(number, interrupt)
    signal.alarm(seconds)
    try:
        if name == "interface":
            from interface import interface
            interface(trial)
        else:
            next(getattr(m, name) for m in (scenarios, longlife, lanes, sites, midway, revisions, blinding, wording) if hasattr(m, name))(trial)
    except TimeoutError as stuck:
        trial.probe("heals", False, str(stuck))
        signal.alarm(WIND_UP)
        try:
            revisions.wind_up(trial)
        except Exception:
            trial.probe("checker", False, "the last changes are unknown, so what is said of revised programs may be false")
    except Exception:
        trial.probe("checker", False, traceback.format_exc())
    finally:
        for number in stops:
            signal.signal(number, signal.SIG_IGN)
        trial.over = True
        try:
            if trial.fleet:
                trial.fleet.kill(*trial.fleet.nodes)
            if (root / "fleet" / "config").exists():
                tallymark("down", "--dir", root / "fleet")
            if keep and (root / "fleet" / "logs").exists():
                shutil.copytree(root / "fleet" / "logs", keep / name, dirs_exist_ok=True)
        finally:
            shutil.rmtree(root, ignore_errors=True)
    record = trial.record
    record["horizon"] = record["horizon"] or (int(now()) if trial.wall else max([0] + [
        c["through"] for c in record["closes"] if c["through"] < 2**62]))
    if keep:
        keep.mkdir(parents=True, exist_ok=True)
        (keep / f"{name}.pickle").write_bytes(pickle.dumps(record))
    return report(name, record, trial.notes)


def report(name, record, notes):
    judge = Judge(record).verdict()
    if name in doctor.FORGERIES and record["end"]:
        missed = doctor.unnoticed(name, record)
        judge.hold("checker", not missed, f"forgeries passed: {missed}")
        notes.append(f"{len(doctor.FORGERIES[name]) - len(missed)} of {len(doctor.FORGERIES[name])} forgeries of this record were caught")
    print(f"== {name}: {'BROKEN' if judge.broken else 'INCONCLUSIVE' if record['inconclusive'] else 'kept'}; {sum(map(len, judge.facts.values()))} facts, "
          f"{(now() - record['began']) / 1000:.0f} s, load {os.getloadavg()[0]:.0f}")
    print("   checked:", ", ".join(f"{promise} {count}" for promise, count in sorted(judge.checked.items())))
    refused = sum("refused" in entry for entry in record["programs"].values())
    print(f"   programs: {len(record['programs']) - refused} added, {refused} refused since their facts had expired")
    for what, at, seconds in record["faults"]:
        print(f"   at {at} s, recovered in {seconds} s from {what}")
    for note in notes:
        print("  ", note)
    for promise, details in judge.broken.items():
        for detail in details[:30 if promise == "api" else 4]:
            print(f"   BROKEN {promise} (1 of {len(details)}): {detail[:1200]}")
    return 1 if judge.broken else 2 if record["inconclusive"] else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="*", help="scenarios: " + " ".join(sum(LANES, [])))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a directory for the records and the nodes' logs")
    parser.add_argument("--play", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.play:
        return play(options.only[0], options.seed, options.keep, options.play)
    if unknown := set(options.only) - set(sum(LANES, [])):
        parser.error(f"no such scenario: {' '.join(unknown)}")
    subprocess.run([HOME / "bin" / "tallymark", "--version"], check=True)  # Builds, if it must.
    end = time.time() + LIMIT

    def lane(names):
        exits = []
        for name in names:
            if name in options.only or not options.only:
                done = subprocess.run([sys.executable, __file__, name, "--play", str(max(1, int(end - time.time()))),
                                       "--seed", str(options.seed), *(["--keep", options.keep] if options.keep else [])],
                                      stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                print(done.stdout, end="", flush=True)
                exits.append((name, done.returncode))
        return exits

    with ThreadPoolExecutor(len(LANES)) as pool:
        exits = sum(pool.map(lane, LANES), [])
    failed, unsure = [name for name, code in exits if code not in (0, 2)], [name for name, code in exits if code == 2]
    if unsure:
        print(f"A time limit was missed while the machine was overloaded. Run these on a quiet one: {' '.join(unsure)}")
    if failed or not unsure:
        print(f"Broken in: {' '.join(failed)}" if failed else "Every promise that was checked was kept.")
    return 1 if failed else 2 if unsure else 0


if __name__ == "__main__":
    sys.exit(main())
