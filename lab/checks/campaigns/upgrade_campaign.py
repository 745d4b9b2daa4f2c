#!/usr/bin/env python3
"""upgrade_campaign.py OLDER_DIR NEWER_DIR [SEED]

Founds a fleet with the older build, and gives it Northgate's programs, new tables, a replacement and expired facts.
The fleet then goes on twice from the same disks, with the same further facts: under the older build, and upgraded as the changelog says.
Both must have the same facts, versions, tables, evidence and answers, also from the cursors that the older build gave.
Last, the older manual's example of the HTTP interface is run with the newer build.
"""
import json
import random
import re
import shutil
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
import harness  # noqa: E402

OLDER, NEWER, SEED = harness.PRODUCT, Path(sys.argv[2]).resolve(), int(sys.argv[3]) if len(sys.argv) > 3 else 1
HOUR = 3_600_000
STOPPED_AT, END = 120, 190
DEPOTS = ("d000", "d001", "d002", "d003")
STREAMS = ("scan", "dispatch", "packed", "customs")
SOURCES = {path.stem: path.read_text() for path in sorted((OLDER / "examples/northgate/programs").glob("*.dl"))}
SOURCES["shortened"] = SOURCES["missing"]


def journeys():
    """The facts of each hour, depot and stream."""
    rng, facts = random.Random(SEED), defaultdict(list)
    for number in range(25000):
        parcel, depot, at = f"P{number}", rng.choice(DEPOTS), rng.randrange(1, 160 * HOUR)
        route, due = f"R{rng.randrange(3)}", at + 20 * HOUR
        for status in ("pickup", "depart", "arrive", "out", "delivered")[:rng.choice((1, 3, 5, 5, 5, 5))]:
            found, onward, bag = [("scan", harness.scan(parcel, depot, at, status, route, due, "kim"))], rng.choice(DEPOTS), f"B{at // HOUR}"
            if status == "depart" and onward != DEPOTS[at // (24 * HOUR) % 4]:
                found.append(("dispatch", dict(parcel=parcel, depot=depot, at=at, next=onward)))
            if rng.random() < 0.05:
                found.append(("customs", dict(parcel=parcel, depot=depot, at=at, action=rng.choice(("hold", "release")))))
            if rng.random() < 0.05:
                found += [("packed", dict(item=parcel, container=bag, depot=depot, at=at)), ("scan", harness.scan(bag, depot, at))]
            for stream, fact in found if status != "delivered" or at // HOUR % 7 else ():
                facts[(at - 1) // HOUR, depot, stream].append(fact)
            depot, at = onward, at + rng.randrange(14 * HOUR)
    return facts


def must(nodes, method, path, body=None):
    reply = fleet.insist(nodes, method, path, body, token=fleet.admin, timeout=60, seconds=180)
    if reply.status not in (200, 201):
        harness.verdict(True, f"{harness.PRODUCT.name}: {method} {path} got {reply}")
    return reply


def play(first_hour, end_hour):
    for hour in range(first_hour, end_hour):
        for depot in DEPOTS:
            for stream in STREAMS:
                if FACTS[hour, depot, stream]:
                    must(fleet.site(depot), "POST", f"/v1/facts/{stream}", harness.lines(FACTS[hour, depot, stream]))
            must(fleet.site(depot), "POST", "/v1/close", {"through": (hour + 1) * HOUR})


def answers(node, program, hour, cursor=None):
    """Each row with its version and needs, until a progress through that hour, and the cursor then."""
    rows = set()

    def read():
        nonlocal cursor
        for event, event_id, data in fleet.events(node, program, 30, cursor):
            cursor = event_id or cursor
            if event == "answer":
                rows.add(json.dumps([data["row"], data["version"], data["seal"]["needs"]], sort_keys=True))
            elif event == "progress" and data["through"] >= hour * HOUR:
                return True
            elif event == "suspended" or event == "expired" and data["through"] >= 0 or event == "status" and data != 503:
                harness.verdict(True, f"{harness.PRODUCT.name}: {program} at {node} says {event} {data}")

    if not harness.until(read, 180):
        harness.verdict(True, f"{harness.PRODUCT.name}: {program} at {node} does not reach hour {hour}")
    return rows, cursor


def live():
    """Gives each program's answers and cursor."""
    for name, source in SOURCES.items():
        must("t0", "PUT", f"/v1/programs/{name}" + "?priority=critical" * (name == "missing"), source)
    play(0, 40)
    must("t0", "PUT", f"/v1/statics/region?from={100 * HOUR}", "d000\tnorth\nd001\twest\nd002\twest\nd003\tnorth\n")
    play(40, 115)
    must("t0", "PUT", f"/v1/programs/shortened?replace=true&start={115 * HOUR}", SOURCES["missing"].replace("t + 24h", "t + 12h"))
    must("t0", "PUT", f"/v1/statics/route_stop?from={130 * HOUR}", "R0\td001\nR1\td000\nR1\td002\n")
    play(115, STOPPED_AT)
    served = {name: answers("t0", name, STOPPED_AT) for name in SOURCES}

    def has_expired(depot):
        return all(json.loads(line)["at"] > HOUR for line in must(fleet.site(depot), "GET", "/v1/facts/scan").body.splitlines())

    harness.setup(harness.until(lambda: all(map(has_expired, DEPOTS)), 400, 5), "no fact has expired")
    return served


def go_on(served):
    """Gives all that the fleet shows, before and after further facts, each as a set."""
    shown = {}
    for node, stream in [(node, stream) for depot in DEPOTS for node in fleet.site(depot) for stream in STREAMS]:
        facts = map(json.loads, must(node, "GET", f"/v1/facts/{stream}").body.splitlines())
        shown["facts", node, stream] = {json.dumps(fact, sort_keys=True) for fact in facts if fact["at"] > (STOPPED_AT - 72) * HOUR}
    for path in [f"programs/{name}/versions" for name in SOURCES] + ["statics/region", "statics/route_stop"]:
        versions = must("t1", "GET", f"/v1/{path}").json["versions"]
        shown["versions", path] = {tuple(map(version.get, ("version", "cause", "from", "through", "source", "rows"))) for version in versions}
    seal = must("t0", "GET", "/v1/programs/missing/rows?limit=1").json["answers"][0]["seal"]["id"]
    shown["evidence", seal] = {json.dumps(mark, sort_keys=True) for mark in must("t2", "GET", f"/v1/seals/{seal}").json["marks"]}
    play(STOPPED_AT, 140)
    must("t1", "PUT", f"/v1/programs/added?start={110 * HOUR}", SOURCES["missing"])
    play(140, END)
    for node in fleet.tallies:
        shown["answers", node, "added"] = answers(node, "added", END)[0]
        for name, (earlier, cursor) in served.items():
            shown["answers", node, name] = answers(node, name, END)[0]
            shown["answers after the cursor", node, name] = answers(node, name, END, cursor)[0] - earlier
    return shown


def example_works():
    """The example has moved from the README to the page of the interface."""
    manual = (OLDER / "README.md").read_text() + (OLDER / "docs/api.md").read_text()
    script = re.search(r"(?:## By hand|# The HTTP interface).*?```sh\n(.*?)```", manual, re.DOTALL)[1]
    printed = subprocess.run(["bash", "-c", script + 'rm -r "$fleet"\n'], cwd=NEWER, capture_output=True, text=True).stdout
    before, waiting, after = printed.partition('"depot":"d001"')
    return bool(waiting) and '"P1"' not in before and '"parcel":"P1"' in after


FACTS = journeys()
fleet = harness.Fleet("upgrade", "--depots", 4, "--tallies", 3, "--shards", 2, "--clock", "manual",
                      "--retain", "3d", "--retain-answers", "100d", regions=DEPOTS)
before_the_stop = live()
harness.tallymark("down", "--dir", fleet.dir)
shutil.copytree(fleet.dir / "data", fleet.root / "stopped")
fleet.up()
expected = go_on(before_the_stop)
harness.tallymark("down", "--dir", fleet.dir)
shutil.rmtree(fleet.dir / "data")
shutil.move(fleet.root / "stopped", fleet.dir / "data")
harness.PRODUCT = NEWER
fleet.up()
harness.say("builds:", {tally.get("build") for tally in must("t0", "GET", "/v1/fleet").json["tallies"]})
upgraded, compared = go_on(before_the_stop), defaultdict(int)
for what, rows in expected.items():
    compared[what[0]] += len(rows)
    if rows != upgraded.get(what):
        harness.say("differs:", what, "lost", sorted(rows - upgraded.get(what, set()))[:2], "new", sorted(upgraded.get(what, set()) - rows)[:2])
harness.say("compared:", dict(compared))
harness.setup(all(expected.values()), f"nothing to compare: {[what for what, rows in expected.items() if not rows]}")
if not example_works():
    harness.verdict(True, "the older manual's commands do not give its alert")
harness.verdict(expected != upgraded, "an upgraded fleet goes on as it would have under the older build")
