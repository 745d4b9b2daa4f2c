#!/usr/bin/env python3
"""Makes many alerts final with one close, and prints how long a crowd of subscribers waited, and what that cost.

The subscribers are spread over the tally nodes, and each must get every alert. The first storm meets code that is not compiled yet.
The fleet has two depots, an office, four tally nodes and two shards, on loopback. It needs Linux, and a checkout that is built.
$TALLYMARK_HOME may name another checkout.
"""
import argparse
import contextlib
import json
import multiprocessing
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
EXAMPLE = HOME / "examples/northgate"
DAY = 86_400_000
PROBE_SECONDS = 0.05
PATIENCE_SECONDS = 180
# The twins have saved by then, and trimmed their outboxes.
TRIM_SECONDS = 20


def tallymark(fleet: pathlib.Path, *words: object, given: str | None = None) -> None:
    done = subprocess.run([HOME / "bin/tallymark", *map(str, words)], cwd=fleet, input=given, text=True, check=False,
                          capture_output=True, env={**os.environ, "TALLYMARK_NO_BUILD": "1"})
    if done.returncode:
        sys.exit(f"{words[0]} failed: {done.stdout[-500:]}{done.stderr[-500:]}")


def pid_of(fleet: pathlib.Path, node: str) -> int:
    return int((fleet / f"run/{node}.pid").read_text().split()[0])


def loop_seconds(pid: int) -> float:
    """The CPU time of the threads that keep the logs and serve the sockets."""
    nanos = 0
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # the thread has ended
            nanos += int((task / "schedstat").read_text().split()[0]) if "eventloo" in (task / "comm").read_text() else 0
    return nanos / 1e9


def open_stream(url: str, token: str, program: str) -> socket.socket:
    place = urllib.parse.urlsplit(url)
    stream = socket.create_connection((place.hostname, place.port or 80), PATIENCE_SECONDS)
    stream.sendall(f"GET /v1/programs/{program}/answers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    return stream


def await_progress(stream: socket.socket, through: int) -> int:
    """Reads up to a progress through that time or a later one, and says how many answers came first."""
    mark, progress, rest, count = b"event: answer", re.compile(rb'data: {"through":(\d+)}'), b"", 0
    while data := stream.recv(1 << 20):
        count += data.count(mark) + (rest[1 - len(mark):] + data[:len(mark) - 1]).count(mark)
        rest = (rest + data[-300:])[-300:]
        if any(int(found) >= through for found in progress.findall(rest)):
            return count
    raise EOFError("the stream ended before its progress")


def subscribe(url: str, token: str, closes: list[int], results: "multiprocessing.Queue[tuple[float, int]]") -> None:
    with open_stream(url, token, "missing") as stream:
        for close in closes:
            count = await_progress(stream, close)
            results.put((time.time(), count))


class Fleet:
    def __init__(self, folder: pathlib.Path) -> None:
        config = json.loads((folder / "cluster.json").read_text())
        self.folder, self.token, self.urls = folder, config["token"], {node["name"]: node["url"] for node in config["nodes"]}

    def close(self, depot: str, through: int) -> None:
        urllib.request.urlopen(urllib.request.Request(self.urls[depot + "-a"] + "/v1/close", json.dumps({"through": through}).encode(), {
            "Authorization": "Bearer " + self.token, "Content-Type": "application/json"})).close()


class Probe:
    """Closes d001 a little further again and again, and times the progress of a critical program at t0."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.through, self.stream = fleet, 0, open_stream(fleet.urls["t0"], fleet.token, "probe")

    def run(self, first: int, stop: threading.Event, waits: list[float]) -> None:
        self.through = max(self.through, first)
        while not stop.wait(PROBE_SECONDS):
            self.through, began = self.through + 1, time.time()
            self.fleet.close("d001", self.through)
            await_progress(self.stream, self.through)
            waits.append(1000 * (time.time() - began))


def spread(waits: list[float]) -> str:
    return "/".join(f"{sorted(waits)[int(part * (len(waits) - 1))]:.0f}" for part in (0.5, 0.9, 1))


def storms(fleet: Fleet, options: argparse.Namespace) -> None:
    tallymark(fleet.folder, "deploy", EXAMPLE / "programs/missing.dl", "--priority", "normal" if options.normal else "critical")
    if options.normal:
        (fleet.folder / "probe.dl").write_text('.decl o(p: symbol) .output o o(p) :- scan{parcel: p, status: "none"}.')
        tallymark(fleet.folder, "deploy", "probe.dl", "--priority", "critical")
    probe = Probe(fleet) if options.normal else None
    closes = [(3 * number + 2) * DAY for number in range(options.storms)]
    results: multiprocessing.Queue[tuple[float, int]] = multiprocessing.Queue()
    for number in range(options.subscribers):
        multiprocessing.Process(target=subscribe, args=(fleet.urls[f"t{number % 4}"], fleet.token, closes, results), daemon=True).start()
    for close in closes:
        times = (time.strftime("%FT%TZ", time.gmtime((close - 2 * DAY) // 1000 + 3600 + n % 3600)) for n in range(options.alerts))
        scans = "".join(f"NG{n * 7919 + close // DAY:012},d000,{at},R1,arrive,0,\n" for n, at in enumerate(times))
        tallymark(fleet.folder, "ingest", "scan", "-", given="parcel,depot,at,route,status,due,signer\n" + scans)
        fleet.close("d000", close + DAY // 2)
        calm: list[float] = []
        stormy: list[float] = []
        stop = threading.Event()
        threading.Timer(3, stop.set).start()
        if probe:
            probe.run(close - 3 * DAY, stop, calm)
        stop.wait()
        stop.clear()
        used, began = loop_seconds(pid_of(fleet.folder, "t0")), time.time()
        fleet.close("d001", close)
        prober = threading.Thread(target=probe.run, args=(close, stop, stormy)) if probe else threading.Thread()
        prober.start()
        ends, counts = zip(*(results.get(timeout=PATIENCE_SECONDS) for _ in range(options.subscribers)), strict=True)
        stop.set()
        prober.join()
        if set(counts) != {options.alerts}:
            sys.exit(f"the subscribers got {min(counts)} to {max(counts)} answers")
        beside = f"; critical ms (median/90%/worst) {spread(calm)} before and {spread(stormy)} meanwhile" if probe else ""
        print(f"storm: {max(ends) - began:.2f} s, and {loop_seconds(pid_of(fleet.folder, 't0')) - used:.2f} s of CPU on t0's loops{beside}", flush=True)


def copy(fleet: pathlib.Path) -> None:
    time.sleep(TRIM_SECONDS)
    os.kill(pid_of(fleet, "t2"), signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(fleet / "data/t2")
    tallymark(fleet, "up", "--dir", ".", "--no-wait")
    began, used, deadline = 0.0, 0.0, time.time() + PATIENCE_SECONDS
    while time.time() < deadline:
        log = (fleet / "logs/t2.log").read_text()
        if not began and "copying answers and evidence" in log:
            began, used = time.time(), loop_seconds(pid_of(fleet, "t2"))
        if copied := [size for size in map(int, re.findall(r"copy of answers is whole after (\d+) bytes", log)) if size > 100_000]:
            print(f"copy: {copied[0] / 1e6:.1f} MB in {time.time() - began:.2f} s, "
                  f"and {loop_seconds(pid_of(fleet, 't2')) - used:.2f} s of CPU on t2's loops", flush=True)
            return
        time.sleep(0.005)
    sys.exit("the answers were not copied")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("alerts", type=int)
    parser.add_argument("subscribers", type=int)
    parser.add_argument("--storms", type=int, default=2, help="how many, one after another (default: 2)")
    parser.add_argument("--normal", action="store_true", help="they are in the normal lane, and a critical program's wait is timed meanwhile")
    parser.add_argument("--copy", action="store_true", help="then empties a tally node, and times its copy of the answers")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="alert-storm-") as name:
        fleet = pathlib.Path(name)
        try:
            tallymark(fleet, "up", "--dir", ".", "--schema", EXAMPLE / "schema.dl", "--static", ".", "--depots", 2, "--spares", 0,
                      "--office", "--tallies", 4, "--shards", 2, "--clock", "manual", "--tally-heap", "1500m")
            storms(Fleet(fleet), options)
            if options.copy:
                copy(fleet)
        finally:
            tallymark(fleet, "down", "--dir", ".")


if __name__ == "__main__":
    main()
