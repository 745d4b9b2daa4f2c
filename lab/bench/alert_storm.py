#!/usr/bin/env python3
"""Makes many alerts final with one close, and prints how long a crowd of subscribers at one tally node waited, and what that cost.

Each subscriber must get every alert. With `copy`, another tally node is then emptied, and its copy of the answers is timed.
The fleet has two depots, an office and three tally nodes, on loopback. It needs Linux, and a checkout that is built.

Usage: [TALLYMARK_HOME=CHECKOUT] lab/bench/alert_storm.py ALERTS SUBSCRIBERS [copy]
"""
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
import time
import urllib.parse
import urllib.request

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
EXAMPLE = HOME / "examples/northgate"
CLOSE = 2 * 86_400_000
PATIENCE_SECONDS = 180
# The twins have saved by then, and trimmed their outboxes.
TRIM_SECONDS = 30


def tallymark(fleet: pathlib.Path, *words: object, given: str | None = None) -> None:
    done = subprocess.run([HOME / "bin/tallymark", *map(str, words)], cwd=fleet, input=given, text=True, check=False,
                          capture_output=True, env={**os.environ, "TALLYMARK_NO_BUILD": "1"})
    if done.returncode:
        sys.exit(f"{words[0]} failed: {done.stdout[-500:]}{done.stderr[-500:]}")


def pid_of(fleet: pathlib.Path, node: str) -> int:
    return int((fleet / f"run/{node}.pid").read_text().split()[0])


def loop_seconds(pid: int) -> float:
    """The CPU time of the threads that keep the logs and serve the sockets."""
    tasks = pathlib.Path(f"/proc/{pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks if "eventloo" in (task / "comm").read_text()) / 1e9


def subscribe(url: str, token: str) -> tuple[float, int]:
    """When the close's progress came, and how many answers before it."""
    place = urllib.parse.urlsplit(url)
    with socket.create_connection((place.hostname, place.port or 80), PATIENCE_SECONDS) as stream:
        stream.sendall(f"GET /v1/programs/missing/answers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        mark, end, rest, count = b"event: answer", b'data: {"through":%d' % CLOSE, b"", 0
        while data := stream.recv(1 << 20):
            count += (rest[1 - len(mark):] + data).count(mark)
            if end in rest + data:
                return time.time(), count
            rest = (rest + data[-len(end):])[-len(end):]
    raise EOFError("the stream ended before its progress")


def storm(fleet: pathlib.Path, alerts: int, subscribers: int) -> None:
    config = json.loads((fleet / "cluster.json").read_text())
    url = next(node["url"] for node in config["nodes"] if node["name"] == "t0")
    tallymark(fleet, "deploy", EXAMPLE / "programs/missing.dl", "--priority", "critical")
    scans = "".join(f"NG{n * 7919:012},d000,1970-01-01T01:{n // 60 % 60:02}:{n % 60:02}Z,R1,arrive,0,\n" for n in range(alerts))
    tallymark(fleet, "ingest", "scan", "-", given="parcel,depot,at,route,status,due,signer\n" + scans)
    tallymark(fleet, "depot", "close", "d000", "--through", "2d")
    depot = urllib.parse.urlsplit(next(node["url"] for node in config["nodes"] if node["name"] == "d001-a"))
    with multiprocessing.Pool(subscribers) as pool:
        crowd = pool.starmap_async(subscribe, [(url, config["token"])] * subscribers, chunksize=1)
        time.sleep(5)
        used, began = loop_seconds(pid_of(fleet, "t0")), time.time()
        urllib.request.urlopen(urllib.request.Request(depot.geturl() + "/v1/close", json.dumps({"through": CLOSE}).encode(), {
            "Authorization": "Bearer " + config["token"], "Content-Type": "application/json"})).close()
        ends, counts = zip(*crowd.get(PATIENCE_SECONDS), strict=True)
    if set(counts) != {alerts}:
        sys.exit(f"the subscribers got {min(counts)} to {max(counts)} answers")
    print(f"storm: {max(ends) - began:.2f} s, and {loop_seconds(pid_of(fleet, 't0')) - used:.2f} s of CPU on t0's loops", flush=True)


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
        time.sleep(0.02)
    sys.exit("the answers were not copied")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="alert-storm-") as name:
        fleet = pathlib.Path(name)
        try:
            tallymark(fleet, "up", "--dir", ".", "--schema", EXAMPLE / "schema.dl", "--static", ".", "--depots", 2, "--spares", 0,
                      "--office", "--shards", 1, "--clock", "manual", "--tally-heap", "1500m")
            storm(fleet, int(sys.argv[1]), int(sys.argv[2]))
            if sys.argv[3:] == ["copy"]:
                copy(fleet)
        finally:
            tallymark(fleet, "down", "--dir", ".")


if __name__ == "__main__":
    main()
