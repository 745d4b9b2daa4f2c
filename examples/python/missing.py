#!/usr/bin/env python3
"""The main job from Python's standard library: three scans in, one final alert out.

    bin/tallymark up --dir /tmp/fleet --schema examples/northgate/schema.dl \\
        --static "$(mktemp -d)" --depots 2 --clock manual
    python3 examples/python/missing.py /tmp/fleet/cluster.json
"""
import functools
import http.client
import itertools
import json
import pathlib
import ssl
import sys
import time
import urllib.error
import urllib.request

cluster = json.loads(pathlib.Path(sys.argv[1]).read_text())
tls = ssl.create_default_context(cadata=cluster.get("authority"))
TALLIES = None  # In place of a depot's name.


def replies(depot, method, path, body, headers, read):
    """Each call made here is safe to repeat, so one with no definite reply goes to the next node."""
    for node in itertools.cycle(n for n in cluster["nodes"] if n.get("depot") == depot):
        token = node.get("token", cluster["analyst_token"])
        request = urllib.request.Request(
            node["url"] + path, body, {"Authorization": "Bearer " + token, **headers}, method=method)
        try:
            with urllib.request.urlopen(request, timeout=45, context=tls) as reply:
                yield from read(reply)
        except urllib.error.HTTPError as error:
            if error.code not in (408, 429, 503):
                sys.exit(json.load(error)["detail"])
        except (OSError, http.client.HTTPException) as error:
            print(node["name"], error, file=sys.stderr)
        time.sleep(0.2)


def call(depot, method, path, body="", token=None):
    headers = {"Authorization": "Bearer " + token} if token else {}
    return json.loads(next(replies(depot, method, path, body.encode(), headers, lambda r: [r.read()])))


def answers(program, through):
    """Each answer once, until the program's progress reaches a time."""
    headers, seen = {}, set()

    def events(reply):
        fields = {}
        for line in reply:
            if line == b"\n":  # Only a whole event may move the cursor.
                if "id" in fields:
                    headers["Last-Event-ID"] = fields["id"]
                yield fields.get("event"), json.loads(fields.get("data", "null"))
                fields = {}
            elif line.endswith(b"\n"):
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip()

    for kind, data in replies(TALLIES, "GET", f"/v1/programs/{program}/answers", None, headers, events):
        if kind == "expired":
            raise SystemExit(f"The answers up to {data['through']} have expired.")
        if kind == "progress" and data["through"] >= through:
            return
        if kind == "answer" and (identity := (data["relation"], *data["row"].values())) not in seen:
            seen.add(identity)
            yield data


@functools.cache
def scanner_token(depot: str) -> str:
    """The admin issues it. It can append facts at that depot, but can neither read them nor close."""
    wanted = {"name": "example-scanner", "role": "scanner", "depot": depot}
    return str(call(TALLIES, "POST", "/v1/tokens", json.dumps(wanted), cluster["token"])["token"])


def scan(parcel, depot, at, status):
    fact = dict(parcel=parcel, depot=depot, at=at, route="R1", status=status, due=0, signer="")
    call(depot, "POST", "/v1/facts/scan", json.dumps(fact) + "\n", scanner_token(depot))


DAY = 86_400_000
source = pathlib.Path(__file__).parent.parent / "northgate/programs/missing.dl"
call(TALLIES, "PUT", "/v1/programs/missing", source.read_text())
scan("P1", "d000", 1000, "depart")
scan("P2", "d000", 1000, "depart")
scan("P2", "d001", 5000, "delivered")
for name in sorted({node["depot"] for node in cluster["nodes"] if "depot" in node}):
    call(name, "POST", "/v1/close", json.dumps({"through": 2 * DAY}))

for alert in answers("missing", 2 * DAY):
    print("{parcel} is missing, last seen at {depot}".format(**alert["row"]))
    for mark in call(TALLIES, "GET", "/v1/seals/" + alert["seal"]["id"])["marks"]:
        print("  {depot} had {count} scans through {through}".format(**mark))
