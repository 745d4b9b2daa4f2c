#!/usr/bin/env python3
"""Times `held` for `missing` after an hour of one depot's silence, and checks every row.

It loads 25 hours of scans into one shard. A parcel is scanned every four hours until it is delivered or lost,
and those that were lost in the first hour are held. A shard of the whole target has about 7 million scans an hour.

Usage: lab/bench/held_after_silence.py DEPOTS SCANS_PER_HOUR LOST_PER_HOUR [OPTION_OF_UP ...]
"""
import concurrent.futures
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any, NamedTuple, Optional

HOME = pathlib.Path(os.environ.get("TALLYMARK_HOME", pathlib.Path(__file__).resolve().parents[2]))
TALLYMARK = str(HOME / "bin/tallymark")
SCHEMA = ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)\n"
PROGRAM = "/v1/programs/missing"
HOUR = 3_600_000
HOURS = 25
HOURS_BETWEEN_SCANS = 4
SCANS_PER_PARCEL = 8
BATCH = 5_000
CALLS = 3


class Node(NamedTuple):
    url: str
    token: str

    def open(self, method: str, path: str, body: Optional[str] = None) -> Any:
        data = None if body is None else body.encode()
        request = urllib.request.Request(self.url + path, data, {"Authorization": "Bearer " + self.token}, method=method)
        return urllib.request.urlopen(request, timeout=600)

    def call(self, method: str, path: str, body: Optional[str] = None) -> bytes:
        with self.open(method, path, body) as reply:
            return bytes(reply.read())

    def await_progress(self, through: int) -> None:
        with self.open("GET", PROGRAM + "/answers") as lines:
            assert b'data: {"through":%d}\n' % through in lines


class Traffic(NamedTuple):
    """Each hour has the same slots, one for each scan. The last depot has none, and falls silent."""

    depots: int
    slots: int
    lost: int

    def is_lost(self, hour: int, slot: int) -> bool:
        return hour == 0 and slot % (self.slots // self.lost) == 0

    def scan(self, hour: int, slot: int) -> tuple[str, str, int, str]:
        journey, step = divmod(hour // HOURS_BETWEEN_SCANS + slot, SCANS_PER_PARCEL)
        lost = self.is_lost(hour, slot)
        parcel = f"L{slot:012}" if lost else f"P{slot:010}{hour % HOURS_BETWEEN_SCANS}{journey % 10}"
        status = "delivered" if step == SCANS_PER_PARCEL - 1 and not lost else "arrive"
        return parcel, f"d{(slot + hour) % (self.depots - 1):03}", hour * HOUR + 1 + slot * HOUR // self.slots, status

    def load(self, depot: int, node: Node) -> None:
        senders = self.depots - 1
        for hour in range(HOURS if depot < senders else HOURS - 1):
            slots = range((depot - hour) % senders, self.slots if depot < senders else 0, senders)
            for first in range(0, len(slots), BATCH):
                scans = (self.scan(hour, slot) for slot in slots[first:first + BATCH])
                node.call("POST", "/v1/facts/scan", "".join('{"parcel":"%s","depot":"%s","at":%d,"status":"%s"}\n' % one for one in scans))
            node.call("POST", "/v1/close", json.dumps({"through": (hour + 1) * HOUR}))


def measure(cluster: dict[str, Any], traffic: Traffic) -> None:
    nodes = {node["name"]: Node(node["url"], cluster["token"]) for node in cluster["nodes"]}
    tally = nodes["t0"]
    tally.call("PUT", PROGRAM + "?priority=critical", (HOME / "examples/northgate/programs/missing.dl").read_text())
    with concurrent.futures.ProcessPoolExecutor(traffic.depots) as pool:
        list(pool.map(traffic.load, range(traffic.depots), [nodes[f"d{depot:03}-a"] for depot in range(traffic.depots)]))
    tally.await_progress((HOURS - 1) * HOUR)
    expected = sorted(traffic.scan(0, slot)[:3] for slot in range(traffic.slots) if traffic.is_lost(0, slot))
    for _ in range(CALLS):
        time.sleep(5)  # for the last hour's rows at first, and then for the twins' share of time
        began = time.perf_counter()
        text = tally.call("GET", PROGRAM + "/held")
        millis = 1000 * (time.perf_counter() - began)
        reply = json.loads(text)
        rows = sorted(tuple(one["row"].values()) for one in reply["held"])
        assert all(one["awaits"] == [f"d{traffic.depots - 1:03}"] for one in reply["held"])
        assert set(rows) <= set(expected) if reply.get("incomplete") else rows == expected
        print(f"{len(rows)} of {len(expected)} rows in {millis:.0f} ms", "(incomplete)" if reply.get("incomplete") else "", flush=True)


def main() -> None:
    traffic = Traffic(*map(int, sys.argv[1:4]))
    with tempfile.TemporaryDirectory() as scratch:
        schema, fleet = pathlib.Path(scratch, "schema.dl"), pathlib.Path(scratch, "fleet")
        schema.write_text(SCHEMA)
        options = [f"--depots={traffic.depots}", "--spares=0", "--tallies=2", "--shards=1", "--clock=manual", *sys.argv[4:]]
        try:
            subprocess.run([TALLYMARK, "up", "--dir", fleet, "--schema", schema, *options], check=True, stdout=subprocess.DEVNULL)
            measure(json.loads((fleet / "cluster.json").read_text()), traffic)
        finally:
            subprocess.run([TALLYMARK, "down", "--dir", fleet], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
