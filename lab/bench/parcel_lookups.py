#!/usr/bin/env python3
"""Times looking one parcel up, one call at a time, through each client, and checks every reply.

It loads ten scans for each parcel into four depots, and deploys a program that keeps them all as answers.
`tallymark bench --questions` measures many questions at once, beside live traffic.

Usage: lab/bench/parcel_lookups.py PARCELS CALLS
"""
import concurrent.futures
import http.client
import importlib
import json
import os
import pathlib
import random
import subprocess
import sys
import tempfile
import time
import urllib.parse
from typing import Any, Callable, Optional

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
TALLYMARK = str(HOME / "bin/tallymark")
SCHEMA = ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock)\n"
TRAIL = ".decl trail(parcel: symbol, at: time)\n.output trail\ntrail(p, t) :- scan{parcel: p, at: t}."
QUESTION = '.decl seen(at: time)\n.output seen\nseen(t) :- scan{parcel: "%s", at: t}.'
DEPOTS = 4
SCANS_A_PARCEL = 10
BATCH = 2_000


class Node:
    """One connection, which stays open."""

    def __init__(self, url: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=600)
        self.headers = {"Authorization": "Bearer " + token}

    def call(self, method: str, path: str, body: Optional[str] = None) -> list[Any]:
        self.connection.request(method, path, body, self.headers)
        reply = self.connection.getresponse()
        text = reply.read()
        assert reply.status < 300, text
        return [json.loads(line) for line in text.splitlines()]


def barcode(parcel: int) -> str:
    """Neighbours in time are far apart in order."""
    return f"P{parcel * 2_654_435_761 % (1 << 32):014}"


def load(node: Node, depot: int, parcels: int) -> None:
    """The scan with the clock T is of the parcel T modulo their number."""
    scans = SCANS_A_PARCEL * parcels
    for first in range(0, scans, BATCH):
        if random.Random(first).randrange(DEPOTS) == depot:
            clocks = range(first, min(first + BATCH, scans))
            facts = (f'{{"parcel":"{barcode(at % parcels)}","depot":"d{depot:03}","at":{at}}}' for at in clocks)
            node.call("POST", "/v1/facts/scan", "\n".join(facts))
    node.call("POST", "/v1/close", json.dumps({"through": scans}))


def report(name: str, calls: int, parcels: int, clocks_of: Callable[[str], list[int]]) -> None:
    """As many calls again come first, to warm the nodes up."""
    millis = []
    for parcel in random.choices(range(parcels), k=2 * calls):
        began = time.perf_counter()
        clocks = clocks_of(barcode(parcel))
        millis.append(1000 * (time.perf_counter() - began))
        assert sorted(clocks) == list(range(parcel, SCANS_A_PARCEL * parcels, parcels)), (name, parcel, clocks)
    timed = sorted(millis[calls:])
    print(f"{name:28}{calls:6} calls: p50 {timed[calls // 2]:7.1f}, p99 {timed[calls * 99 // 100]:7.1f}, first {millis[0]:7.1f} ms", flush=True)


def measure(fleet: str, parcels: int, calls: int) -> None:
    cluster = json.loads(pathlib.Path(fleet, "cluster.json").read_text())
    nodes = {node["name"]: Node(node["url"], cluster["token"]) for node in cluster["nodes"]}
    with concurrent.futures.ProcessPoolExecutor(DEPOTS) as pool:
        for loading in [pool.submit(load, nodes[f"d{depot:03}-a"], depot, parcels) for depot in range(DEPOTS)]:
            loading.result()
    tally = nodes["t0"]
    sys.path.insert(0, str(HOME / "tools/python"))
    client = importlib.import_module("tallymark").Client.from_cluster(fleet)

    def by_http(parcel: str, query: str = "") -> list[int]:
        lines = tally.call("POST", "/v1/ask" + query, QUESTION % parcel)
        assert lines[-1].get("done"), lines[-1]
        return [line["row"]["at"] for line in lines if "row" in line]

    def by_command(parcel: str) -> list[int]:
        lines = subprocess.check_output([TALLYMARK, "ask", "-", "--json", "-c", fleet], input=QUESTION % parcel, text=True, stderr=subprocess.DEVNULL)
        return [json.loads(line)["row"]["at"] for line in lines.splitlines()]

    def by_pages(parcel: str) -> list[int]:
        path = "/v1/programs/trail/rows?where=parcel=" + parcel
        pages = tally.call("GET", path)
        while pages[-1]["more"]:
            pages += tally.call("GET", path + "&after=" + pages[-1]["next"])
        return [answer["row"]["at"] for page in pages for answer in page["answers"]]

    report("ask, HTTP", calls, parcels, by_http)
    # The console asks about the last hours, so each of its questions has another start, and is planned afresh.
    report("ask, as the console calls", calls, parcels, lambda parcel: by_http(parcel, f"?progress=true&start={-random.randrange(2, 1 << 30)}"))
    report("ask, Python", calls, parcels, lambda parcel: [answer.row["at"] for answer in client.ask(QUESTION % parcel)])
    report("ask, command line", min(calls, 5), parcels, by_command)
    tally.connection.close()
    tally.call("PUT", "/v1/programs/trail?start=-1", TRAIL)
    while tally.call("GET", "/v1/programs/trail")[0].get("meters", {}).get("answers", 0) < SCANS_A_PARCEL * parcels:
        time.sleep(1)
    report("rows, HTTP", calls, parcels, by_pages)
    report("rows, Python", calls, parcels, lambda parcel: [answer.row["at"] for answer in client.answers("trail", where="parcel=" + parcel)])


def main() -> None:
    parcels, calls = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as root:
        pathlib.Path(root, "schema.dl").write_text(SCHEMA)
        fleet = root + "/fleet"
        try:
            shape = ["--schema", root + "/schema.dl", "--depots", str(DEPOTS), "--tallies", "2", "--clock", "manual", "--tally-heap", "3g"]
            subprocess.run([TALLYMARK, "up", "--dir", fleet, *shape], check=True)
            measure(fleet, parcels, calls)
        finally:
            subprocess.run([TALLYMARK, "down", "--dir", fleet])


if __name__ == "__main__":
    main()
