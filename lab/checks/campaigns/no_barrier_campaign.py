#!/usr/bin/env python3
"""A campaign, with no model. Depot d003 never has a fact, and falls silent. The others go on for days of event time, under the benchmark's
programs and Northgate's. When all is quiet, d003 comes back and closes. An answer that comes only then, and whose seal does not name
d003, has waited for a depot that it does not need.

    no_barrier_campaign.py PRODUCT [SEED [SHARDS [STEP,STEP...]]]

The steps, all taken while d003 is silent: deploy (half of the programs), lag (d001 is cut off for a while), restart (each tally node in turn),
pause (each tally node in turn, for 2 s), priority (a tenth of the programs change their lane)."""

from harness import *
import random, re, collections

HOUR = 3_600_000


def dispatch(p, d, at, to):
    return dict(parcel=p, depot=d, next=to, at=at)


def post(f, depot, stream, rows):
    for i in range(0, len(rows), 20_000):
        r = f.insist(f.site(depot), "POST", f"/v1/facts/{stream}", lines(rows[i : i + 20_000]), timeout=40)
        setup(r.status == 200, f"facts at {depot}: {r}")


def close(f, depot, through, **more):
    r = f.insist(f.site(depot), "POST", "/v1/close", {"through": through, **more}, **({"token": f.admin} if more.get("ahead") else {}))
    setup(r.status == 200, f"close at {depot}: {r}")
    return r


def faults(f, **what):
    link = http.client.HTTPConnection(urlsplit(f.c["proxy"] if isinstance(f.c["proxy"], str) else f.c["proxy"]["url"]).netloc, timeout=10)
    link.request("PUT", "/faults", json.dumps(what))
    r = link.getresponse()
    setup(r.status in (200, 204), f"the proxy: {r.status} {r.read()}")
    link.close()


def halts(f):
    return {n: h for n in f.nodes if (h := f.grep(n, "HALTING", last=3, width=900))}


seed, shards, steps = int((sys.argv[2:] or [1])[0]), int((sys.argv[3:] or [3])[0]), (sys.argv[4:] or ["deploy,lag,restart,pause"])[0].split(",")
rnd, live, tmp = random.Random(seed), ["d000", "d001", "d002"], Path(tempfile.mkdtemp(prefix="programs-"))
atexit.register(shutil.rmtree, tmp, True)
tallymark("bench", "--seed", seed, "--depots", 4, "--analysts", int(os.environ.get("ANALYSTS", 260)), "--write-programs", tmp)
sources = {p.stem: p.read_text() for p in [*tmp.glob("*.dl"), *(PRODUCT / "examples/northgate/programs").glob("*.dl")]}
f = Fleet("no-barrier", "--depots", 4, "--clock", "manual", "--proxy", "--shards", shards, "--tally-heap", "2g")
routes = {f"r00{i}": rnd.sample(live, 2) + (["d003"] if i % 4 == 3 else []) for i in range(8)}
for name, rows in (
    ("region", [("d000", "region000"), ("d001", "region000"), ("d002", "region001"), ("d003", "region002")]),
    ("route_stop", [(r, d) for r in routes for d in routes[r]]),
):
    r = f.insist("t0", "PUT", f"/v1/statics/{name}", "".join(f"{a}\t{b}\n" for a, b in rows), token=f.admin)
    setup(r.status == 200, f"{name}: {r}")
named = sorted({x for s in sources.values() for x in re.findall(r'"((?:NG|TR|CG)\d+)"', s)})
t, moving, made = 0, [], 0


def hour(closers):
    global t, made
    for _ in range(4):
        made += 1
        moving.append(
            (
                named.pop() if named and rnd.random() < 0.3 else rnd.choice(["NG"] * 5 + ["TR", "CG"]) + f"{rnd.randrange(10**14):014}",
                rnd.choice(list(routes)),
                t + rnd.randrange(30 * HOUR),
            )
        )
    del moving[:-150]
    facts = collections.defaultdict(list)
    for p, route, due in rnd.sample(moving, min(len(moving), 22)):
        d, at = rnd.choice(live), t + 1 + rnd.randrange(HOUR)
        kind = rnd.random()
        facts[d, "scan"].append(scan(p, d, at, rnd.choice(["pickup", "arrive", "arrive", "depart", "out", "delivered"]), route, due))
        if kind < 0.4:
            facts[d, "dispatch"].append(dispatch(p, d, at, rnd.choice(live + ["d003"])))
        elif kind < 0.55:
            facts[d, "packed"].append(dict(item=p, container=rnd.choice(moving)[0], depot=d, at=at))
        elif kind < 0.7:
            facts[d, "customs"].append(dict(parcel=p, depot=d, at=at, action=rnd.choice(["hold", "release"])))
    for (d, stream), rows in facts.items():
        for i in range(0, len(rows), 2):
            post(f, d, stream, rows[i : i + 2])
    t += HOUR
    for d in closers:
        close(f, d, t)


def hours(n, closers=live):
    for _ in range(n):
        hour(closers)


def counts():
    return {p["name"]: p for p in f.insist("t2", "GET", "/v1/fleet/programs").json.get("programs", [])}


def answers(name):
    out, after = {}, ""
    while True:
        r = f.insist("t2", "GET", f"/v1/programs/{name}/rows?limit=10000{after}", timeout=20)
        setup(r.status == 200, f"rows of {name}: {r}")
        out.update({(a["relation"], *a["row"].values()): a["seal"]["needs"] for a in r.json["answers"]})
        after = "&after=" + r.json["next"]
        if not r.json["more"]:
            return out


def deploy_all(names):
    for name in names:
        if (r := f.insist("t0", "PUT", f"/v1/programs/{name}", sources[name], timeout=30)).status not in (200, 201):
            say("refused", name, r)
            del sources[name]


names = sorted(sources)
rnd.shuffle(names)
first = len(names) // 2 if "deploy" in steps else len(names)
deploy_all(names[:first])
hours(30, live + ["d003"])
setup(until(lambda: all((p.get("through") or 0) >= t for p in counts().values()), 120, 1), "the programs do not catch up on a healthy fleet")
f.signal(f.site("d003"), signal.SIGSTOP)
say("d003 is silent")
hours(10)
time.sleep(4)
for step in steps:
    if step == "deploy":
        deploy_all(names[first:])
    if step == "lag":
        faults(f, cut=["d001"])
        hours(30)
        faults(f)
    if step == "priority":
        for name in rnd.sample(sorted(sources), len(sources) // 10):
            f.insist("t0", "PUT", f"/v1/programs/{name}/priority", {"priority": rnd.choice(["critical", "background"])}, token=f.admin)
    for n in f.tallies if step in ("restart", "pause") else ():
        if step == "restart":
            f.kill(n)
            hours(10)
            f.start(n)
            if not until(lambda: f.health(n).status == 200, 90):
                verdict(True, f"{n} does not serve again while d003 is silent: {f.health(n)}")
        else:
            f.signal([n], signal.SIGSTOP)
            hours(3)
            time.sleep(2)
            f.signal([n], signal.SIGCONT)
    hours(10)
    say("after", step)
hours(30)
total, since = -1, time.time()
while time.time() < since + 20:
    time.sleep(2)
    now_total = sum(p["answers"] for p in counts().values())
    if now_total != total:
        total, since = now_total, time.time()
before = {name: answers(name) for name in sources}
f.signal(f.site("d003"), signal.SIGCONT)
close(f, "d003", t)
caught_up = until(lambda: all((p.get("through") or 0) >= t for p in counts().values()), 120, 1)
stuck = {n: p.get("suspended") or p.get("through") for n, p in counts().items() if (p.get("through") or 0) < t}
waited, needed = {}, 0
for name in sources:
    for row, needs in answers(name).items():
        if row in before[name]:
            continue
        if any(n["depots"] == "all" or "d003" in n["depots"] for n in needs):
            needed += 1
        else:
            waited.setdefault(name, []).append((row, needs))
for name, rows in list(waited.items())[:12]:
    say(name, len(rows), "such as", rows[0])
setup(total > 1000 and needed > 100, "too few answers")
verdict(
    waited or stuck or halts(f),
    f"{len(sources)} programs gave {total} answers while d003 was silent, and {needed} that needed it afterwards; "
    f"{sum(map(len, waited.values()))} answers of {len(waited)} programs waited for it without needing it; stuck: {dict(list(stuck.items())[:5])}; halts: {halts(f)}",
)
