#!/usr/bin/env python3
"""Measures what disclosure adds to the wait for an alert.

Two programs run side by side on one blinded fleet. They differ only in that one outputs the parcel.
For each close it takes the moment at which a subscriber has that close's progress, and so all its answers.

Usage: lab/bench/disclosure_wait.py ANSWERS_A_SECOND SECONDS
"""
import http.client
import json
import multiprocessing
import pathlib
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse

TALLYMARK = pathlib.Path(__file__).resolve().parents[2] / "bin/tallymark"
WARM_UP_SECONDS = 30
SCHEMA = ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, serial: number)\n"
RULE = "scan{parcel: p, depot: d, at: t, serial: n}, !{ scan{parcel: p, at: u}, t < u, u <= t + 3s }."
PROGRAMS = {
    "disclosed": ".decl m(p: symbol, d: symbol, t: time)\n.output m\nm(p, d, t) :- " + RULE,
    "open": ".decl m(n: number, d: symbol, t: time)\n.output m\nm(n, d, t) :- " + RULE,
}


def call(url, token, method, path, body=None):
    connection = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc)
    connection.request(method, path, body, {"Authorization": "Bearer " + token})
    reply = connection.getresponse()
    text = reply.read()
    assert reply.status < 300, text
    return json.loads(text)


def listen(url, token, program, until, results):
    address = urllib.parse.urlparse(url)
    stream = socket.create_connection((address.hostname, address.port))
    request = f"GET /v1/programs/{program}/answers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
    stream.sendall(request.encode())
    chunks = []
    while time.time() < until:
        chunks.append((stream.recv(1 << 22), time.time()))
    arrivals = {}
    for data, moment in chunks:
        for through in re.findall(rb'data: \{"through": ?(\d+)', data):
            arrivals.setdefault(int(through), moment * 1000)
    results.put((program, arrivals, b"".join(data for data, _ in chunks).count(b"event: answer")))


def summary(values):
    values = sorted(values)
    return "p50 %.1f, p90 %.1f, p99 %.1f ms" % tuple(values[int(len(values) * q)] for q in (0.5, 0.9, 0.99))


def measure(cluster, rate, seconds):
    token = cluster["token"]
    tally = next(node["url"] for node in cluster["nodes"] if node["role"] == "tally")
    depots = [node for node in cluster["nodes"] if node["name"].endswith("-a")]
    start = int(time.time()) + 3
    end = start + WARM_UP_SECONDS + seconds
    results = multiprocessing.Queue()
    for name, source in PROGRAMS.items():
        call(tally, token, "PUT", f"/v1/programs/{name}?priority=critical", source)
        multiprocessing.Process(target=listen, args=(tally, token, name, end, results)).start()
    for second in range(start, end):
        time.sleep(max(0, second + 0.4 - time.time()))
        for number, node in enumerate(depots):
            serials = range(second * rate + number, (second + 1) * rate, len(depots))
            facts = ({"parcel": f"P{n}", "depot": node["depot"], "at": second * 1000 + 500, "serial": n} for n in serials)
            call(node["url"], node["token"], "POST", "/v1/facts/scan?late=keep", "\n".join(map(json.dumps, facts)))
    heard = {name: (arrivals, answers) for name, arrivals, answers in (results.get() for _ in PROGRAMS)}
    closes = [t for t in heard["disclosed"][0] if t in heard["open"][0] and t > (start + WARM_UP_SECONDS) * 1000]
    for name, (arrivals, answers) in heard.items():
        print(f"{name}: {answers} answers; wait", summary(arrivals[t] - t - 2000 for t in closes))
    print(f"added, over {len(closes)} closes:", summary(heard["disclosed"][0][t] - heard["open"][0][t] for t in closes))


def main():
    with tempfile.TemporaryDirectory() as root:
        pathlib.Path(root, "schema.dl").write_text(SCHEMA)
        fleet = ["--dir", root + "/fleet"]
        try:
            shape = ["--schema", root + "/schema.dl", "--depots", "4", "--tallies", "2", "--allowance", "2s"]
            subprocess.run([TALLYMARK, "up", *fleet, *shape], check=True)
            measure(json.loads(pathlib.Path(root, "fleet/cluster.json").read_text()), *map(int, sys.argv[1:]))
        finally:
            subprocess.run([TALLYMARK, "down", *fleet])


if __name__ == "__main__":
    main()
