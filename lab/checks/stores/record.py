#!/usr/bin/env python3
"""Records the stores that one build writes, as fixtures that every later build must open.

    record.py BUILT_CHECKOUT FOLDER

Each archive has a stopped fleet, and `record.json`: what that build served before the stop, some
further calls, and the answers that it gave after them. `StoredFleetsIT` holds this build to both.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from http.client import HTTPResponse
from pathlib import Path
from typing import Any

HOUR = 3_600_000
DEPOTS = ("d000", "d001")
STOPPED_AT = 120 * HOUR
END = 200 * HOUR
PROGRAMS = ("missing", "no_deliveries", "page_once", "reached", "worst_depot")

REFERENCE = ".reference tariff(route: symbol key, at: time clock, pence: number)\n"
WITH_AN_OFFICE = {
    "priced": """.decl priced(parcel: symbol, pence: number)
.output priced
priced(p, m) :- scan{parcel: p, at: t, route: r, status: "arrive"}, tariff{route: r, pence: m} @ t.
""",
    "takings": """.decl takings(day: time, pence: number)
.output takings
takings(w, x) :- tick(1d, w), x = sum m : { scan{at: t, route: r}, bucket(t, 1d) = w, tariff{route: r, pence: m} @ t }, x > 0.
""",
    "inside": """.state inside(parcel: symbol)
.output inside
+inside(p) @ t :- scan{parcel: p, at: t, status: "arrive"}.
-inside(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
""",
    "importer": """.import missing
.decl lost_at(depot: symbol, last_seen: time)
.output lost_at
lost_at(d, t) :- missing.missing(_, d, t).
""",
}

Call = tuple[str, str, str, str]  # node, method, path, body


class Fleet:
    def __init__(self, checkout: Path, folder: Path) -> None:
        self.checkout, self.folder = checkout, folder

    def command(self, name: str, *options: object) -> None:
        line = [self.checkout / "bin/tallymark", name, "--dir", self.folder, *options]
        subprocess.run([str(word) for word in line], check=True, env={**os.environ, "TALLYMARK_NO_BUILD": "1"})

    def open(self, node: str, method: str, path: str, body: str = "") -> HTTPResponse:
        cluster = json.loads((self.folder / "cluster.json").read_text())
        url = next(entry["url"] for entry in cluster["nodes"] if entry["name"] == node)
        headers = {"Authorization": "Bearer " + cluster["token"]}
        request = urllib.request.Request(url + path, body.encode() or None, headers, method=method)
        for _ in range(120):
            try:
                reply: HTTPResponse = urllib.request.urlopen(request, timeout=120)
                return reply
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503):
                    raise RuntimeError(f"{method} {path}: {error.read().decode()}") from error
                time.sleep(1)
        raise TimeoutError(f"{method} {path}")

    def call(self, node: str, method: str, path: str, body: str = "") -> Any:
        with self.open(node, method, path, body) as reply:
            return json.loads(reply.read() or "null")

    def facts(self, depot: str, stream: str) -> list[Any]:
        with self.open(depot + "-a", "GET", "/v1/facts/" + stream) as reply:
            return [json.loads(line) for line in reply]

    def answers(self, program: str, through: int) -> dict[str, Any]:
        """The answers that come before a progress through that time, and its cursor."""
        answers: list[Any] = []
        event: dict[str, str] = {}
        with self.open("t0", "GET", f"/v1/programs/{program}/answers") as reply:
            for line in reply:
                field, _, value = line.decode().rstrip("\n").partition(": ")
                if field:
                    event[field] = value
                    continue
                if event.get("event") == "answer":
                    answers.append(json.loads(event["data"]))
                elif event.get("event") == "progress" and json.loads(event["data"])["through"] >= through:
                    return {"answers": answers, "cursor": event["id"]}
                event = {}
        raise RuntimeError(f"the answers of {program} ended")


def traffic(first_hour: int, end_hour: int) -> list[Call]:
    """A parcel an hour at each depot, of which every third is delivered at the other. Then closes."""
    calls: list[Call] = []
    for depot, other in (DEPOTS, DEPOTS[::-1]):
        streams: dict[str, list[dict[str, object]]] = {"scan": [], "dispatch": []}
        for hour in range(first_hour, end_hour):
            at = hour * HOUR + 1000
            scan = {"depot": depot, "route": "R1", "due": 0 if hour % 7 == 0 else END, "signer": f"Signer {hour}"}
            streams["scan"].append({**scan, "parcel": f"P{hour}-{depot}", "at": at, "status": "arrive"})
            if hour % 3 == 0:
                streams["scan"].append({**scan, "parcel": f"P{hour - 3}-{other}", "at": at, "status": "delivered"})
            if hour % 20 == 0:
                parcel = f"R{hour if depot == DEPOTS[0] else hour - 120}"
                streams["dispatch"].append({"parcel": parcel, "depot": depot, "next": other, "at": at})
        for stream, facts in streams.items():
            if facts:
                calls.append((depot + "-a", "POST", "/v1/facts/" + stream, "\n".join(map(json.dumps, facts))))
    return calls + closes(end_hour * HOUR)


def closes(through: int) -> list[Call]:
    return [(depot + "-a", "POST", "/v1/close", json.dumps({"through": through})) for depot in DEPOTS]


def tariffs(first_hour: int, end_hour: int) -> list[Call]:
    """A new price every ten hours, an undated row and its deletion, and then the office's close."""
    rows: list[dict[str, object]] = [{"route": "R1", "at": hour * HOUR + 1, "pence": 100 + hour} for hour in range(first_hour, end_hour, 10)]
    rows += [{"route": f"R{end_hour}", "pence": 1}, {"route": f"R{first_hour}", "_deleted": True}]
    return [
        ("office-a", "POST", "/v1/facts/tariff?time_unit=ms", "\n".join(map(json.dumps, rows))),
        ("office-a", "POST", "/v1/close?time_unit=ms", json.dumps({"through": end_hour * HOUR})),
    ]


def live(fleet: Fleet, expire: bool, office: bool) -> dict[str, Any]:
    """Leaves a fleet with open windows, a second table, a replaced program and two tokens."""
    sources = {name: (fleet.checkout / f"examples/northgate/programs/{name}.dl").read_text() for name in PROGRAMS}
    sources["shortened"] = sources["missing"]
    sources.update(WITH_AN_OFFICE if office else {})
    for name, source in sources.items():
        fleet.call("t0", "PUT", f"/v1/programs/{name}" + "?priority=critical" * (name == "missing"), source)
    tokens = {
        name: fleet.call("t0", "POST", "/v1/tokens", json.dumps({"role": "analyst", "name": name}))
        for name in ("issued", "revoked")
    }
    fleet.call("t0", "DELETE", f"/v1/tokens/{tokens['revoked']['id']}")
    shorter = sources["missing"].replace("t + 24h", "t + 12h")
    calls: list[Call] = [
        *(tariffs(0, 120) if office else []),
        *traffic(0, 40),
        ("t0", "PUT", f"/v1/statics/region?from={100 * HOUR}", "d000\tnorth\nd001\twest\n"),
        *traffic(40, 115),
        ("t0", "PUT", f"/v1/programs/shortened?replace=true&start={115 * HOUR}", shorter),
        *traffic(115, 120),
    ]
    for call in calls:
        fleet.call(*call)
    programs = {name: fleet.answers(name, STOPPED_AT) for name in sources}
    deadline = time.time() + 600
    while expire and any(fact["at"] < HOUR for depot in DEPOTS for fact in fleet.facts(depot, "scan")):
        if time.time() > deadline:
            raise TimeoutError("no fact has expired")
        time.sleep(2)
    if expire:  # so that no more go while a later build's facts are compared
        fleet.call("t0", "PUT", "/v1/retention", json.dumps({"facts_ms": 10 * END, "answers_ms": 10 * END}))
    for name, program in programs.items():
        program["versions"] = fleet.call("t0", "GET", f"/v1/programs/{name}/versions")["versions"]
    seal = programs["missing"]["answers"][0]["seal"]["id"]
    return {
        "stopped_at": STOPPED_AT,
        "programs": programs,
        "seals": {seal: fleet.call("t0", "GET", "/v1/seals/" + seal)},
        "tokens": {name: token["token"] for name, token in tokens.items()},
        "facts": {depot: {name: fleet.facts(depot, name) for name in ("scan", "dispatch")} for depot in DEPOTS}
        | ({"office": {"tariff": fleet.facts("office", "tariff")}} if office else {}),
    }


def record(checkout: Path, file: Path, expire: bool, office: bool = False) -> None:
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(file, "w:gz") as archive:
        root = Path(scratch)
        (root / "region.facts").write_text("d000\tnorth\nd001\tsouth\n")
        fleet = Fleet(checkout, root / "fleet")
        shape = ["--depots", "2", "--tallies", "3", "--shards", "2", "--clock", "manual", "--tally-heap", "1g"]
        retention = ["--retain", "3d", "--retain-answers", "100d"] * expire
        try:
            schema = root / "schema.dl"
            schema.write_text((checkout / "examples/northgate/schema.dl").read_text() + REFERENCE * office)
            fleet.command("up", "--schema", schema, "--static", root, *shape, *retention, *["--office"] * office)
            served = live(fleet, expire, office)
            fleet.command("down")
            for part in ("config", "data", "keys", "blinding.key", "tokens.json"):
                archive.add(fleet.folder / part, part)
            fleet.command("up")
            served.update(later_calls=traffic(120, 150) + closes(END) + (tariffs(120, 200) if office else []), end=END)
            for call in served["later_calls"]:
                fleet.call(*call)
            for name, program in served["programs"].items():
                program["all_answers"] = fleet.answers(name, END)["answers"]
            (root / "record.json").write_text(json.dumps(served))
            archive.add(root / "record.json", "record.json")
        finally:
            fleet.command("down")


if __name__ == "__main__":
    build, target = (Path(argument).resolve() for argument in sys.argv[1:])
    target.mkdir(parents=True, exist_ok=True)
    record(build, target / "all-facts.tar.gz", expire=False)
    record(build, target / "expired-facts.tar.gz", expire=True)
    record(build, target / "office.tar.gz", expire=False, office=True)
