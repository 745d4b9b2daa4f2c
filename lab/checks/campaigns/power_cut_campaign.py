#!/usr/bin/env python3
"""power_cut_campaign.py PRODUCT_DIR [SECONDS [SEED [FAULTS [OPTIONS OF up...]]]]

Cuts the power of nodes, or fills their disks, at random moments under load. Afterwards it checks every acknowledged fact, close, deploy, removal and
revocation, and every delivered answer. It prints how long the `progress` of `missing` stood still after each fault.
FAULTS is a list with commas, of: member site site+wipe tally tallies2 tallies all some machine full fullsite fulltallies
AWAY, in the environment, is how many seconds a machine stays off.
"""

from powercut import *
import collections, random

SECONDS = int(sys.argv[2]) if len(sys.argv) > 2 else 120
SEED = int(sys.argv[3]) if len(sys.argv) > 3 else 1
FAULTS = (sys.argv[4] if len(sys.argv) > 4 else "member,site,site+wipe,tally,tallies2,tallies,all,some").split(",")
AWAY = float(os.environ.get("AWAY", 3))
rnd = random.Random(SEED)
DEPOTS = ["d000", "d001"]
f = PoweredFleet("campaign", "--depots", 2, "--allowance", "2s", *sys.argv[5:], kind=os.environ.get("FS", "ext4"))
PROGRAMS = {
    "missing": MISSING % "3s",
    "counts": ".decl counts(w: time, n: number)\n.output counts\ncounts(w, n) :- scan{at: t}, w = bucket(t, 2s), n = count : { scan{parcel: p, depot: d, at: u}, bucket(u, 2s) = w }.\n",
    "stream": '.decl seen(parcel: symbol, at: time)\n.output seen\nseen(p, t) :- scan{parcel: p, at: t, status: "out"}.\n',
    "local": ".decl twice(parcel: symbol, depot: symbol, at: time)\n.output twice\ntwice(p, d, t) :- scan{parcel: p, depot: d, at: t}, scan{parcel: p, depot: d, at: u}, t < u, u <= t + 2s.\n",
}


def oracle(facts):
    """For each program, its answers, each with the time from which `progress` covers it."""
    by = collections.defaultdict(list)
    buckets = collections.defaultdict(list)
    for x in facts:
        by[x["parcel"]].append(x)
        buckets[x["at"] // 2000 * 2000].append(x)
    return {
        "missing": {
            (x["parcel"], x["depot"], x["at"]): x["at"] + 3000
            for x in facts
            if x["status"] != "delivered" and not any(x["at"] < y["at"] <= x["at"] + 3000 for y in by[x["parcel"]])
        },
        "counts": {(w, len(xs)): w + 2000 for w, xs in buckets.items()},
        "stream": {(x["parcel"], x["at"]): x["at"] for x in facts if x["status"] == "out"},
        "local": {
            (x["parcel"], x["depot"], x["at"]): x["at"] + 2000
            for x in facts
            if any(y["depot"] == x["depot"] and x["at"] < y["at"] <= x["at"] + 2000 for y in by[x["parcel"]])
        },
    }


for name, source in PROGRAMS.items():
    r = f.insist("t0", "PUT", f"/v1/programs/{name}", source)
    if r.status != 201:
        say(name, r)
        sys.exit(2)
time.sleep(1)
stop = threading.Event()
quit = threading.Event()
problems = []
key = lambda x: (x["parcel"], x["depot"], x["at"], x["status"])
acked, kept_late, sent, closes, acks = set(), set(), set(), {}, {d: [] for d in DEPOTS}


def scanner(d, number):
    r = random.Random(f"{SEED}{d}{number}")
    i = 0
    while not stop.is_set():
        t = now()
        rows = [
            scan(
                f"P{t // 1500 - r.randrange(3)}-{r.randrange(250)}",
                d,
                t - r.randrange(300),
                r.choice(["arrive"] * 6 + ["out", "delivered"]),
                signer=f"s{number}-{i}-{k}",
            )
            for k in range(r.randint(1, 12))
        ]
        rows = [x for x in {key(x): x for x in rows}.values() if x["at"] % 2 == number and key(x) not in sent]
        sent.update(map(key, rows))
        i += 1
        while rows and not quit.is_set():
            reply = f.ask(r.choice(f.site(d)), "POST", "/v1/facts/scan?late=keep", lines(rows), timeout=1.5)
            if reply.status == 200:
                late = set(reply.json.get("late", []))
                acks[d].append(time.time())
                for k, x in enumerate(rows):
                    (kept_late if k in late else acked).add(key(x))
                break
            if reply.status not in (0, 429, 503):
                problems.append(f"a scanner got {reply}")
                break
            time.sleep(0.1)
        if i % 20 == 0:
            through = now() - 1800
            reply = f.ask(r.choice(f.site(d)), "POST", "/v1/close", {"through": through, "streams": ["dispatch"]}, timeout=1.5)
            if reply.status == 200:
                closes[d] = max(closes.get(d, 0), through)
        time.sleep(0.02)


deployed, removed, revoked, issued = set(), set(), [], []


def admin():
    r = random.Random(SEED)
    i = 0
    while not stop.is_set():
        i += 1
        ask = lambda *a: f.ask(r.choice(f.tallies), *a, token=f.admin, timeout=2)
        if ask("PUT", f"/v1/programs/p{i}", f'.decl o(at: time)\n.output o\no(t) :- scan{{at: t, route: "X{i}"}}.\n').status == 201:
            deployed.add(f"p{i}")
        if len(deployed) > 5:
            old = r.choice(sorted(deployed))
            deployed.discard(old)
            if ask("DELETE", f"/v1/programs/{old}").status == 204:
                removed.add(old)
        made = ask("POST", "/v1/tokens", {"name": f"n{i}", "role": "analyst"})
        if made.status == 201:
            if i % 4 == 0:
                issued.append(made.json["token"])
            elif ask("DELETE", f"/v1/tokens/{made.json['id']}").status == 204:
                revoked.append(made.json["token"])
        time.sleep(0.4)


delivered = {(n, p): {} for n in f.tallies for p in PROGRAMS}
reached = {k: [] for k in delivered}
seals = set()


def subscriber(node, program):
    cursor = None
    while not quit.is_set():
        this = set()
        last = -1
        for event, id, data in f.events(node, program, 10**6, cursor, stop=lambda: quit.is_set() or node in f.dark, quiet=2):
            cursor = id or cursor
            if event == "answer":
                row = tuple(data["row"].values())
                delivered[node, program].setdefault(row, reached[node, program][-1][1] if reached[node, program] else -1)
                if row in this:
                    problems.append(f"{program} at {node} gave {row} twice on one connection")
                this.add(row)
                if data["seal"]["id"] and program == "counts":
                    seals.add(data["seal"]["id"])
            elif event == "progress":
                if data["through"] < last:
                    problems.append(f"progress of {program} went back at {node}")
                last = data["through"]
                if not reached[node, program] or last > reached[node, program][-1][1]:
                    reached[node, program].append((time.time(), last))
            elif event != "status":
                say("event", node, program, event, data)
        time.sleep(0.1)


workers = [threading.Thread(target=scanner, args=(d, k), daemon=True) for d in DEPOTS for k in (0, 1)] + [threading.Thread(target=admin, daemon=True)]
for t in workers + [threading.Thread(target=subscriber, args=k, daemon=True) for k in delivered]:
    t.start()


def advances(since):
    best, times = -1, []
    for at, through in sorted(x for n in f.tallies for x in reached[n, "missing"]):
        if through > best:
            best = through
            times.append(at)
    return [t for t in times if t < since][-1:] + [t for t in times if t >= since]


def current():
    return all(reached[k] and reached[k][-1][1] > now() - 4500 for k in reached)


def longest(times):
    return max([b - a for a, b in zip(times, times[1:])], default=0)


until(current, 30)
end = time.time() + SECONDS
stalls = collections.defaultdict(list)
while time.time() < end and not problems:
    time.sleep(rnd.uniform(0.5, 3))
    fault = rnd.choice(FAULTS)
    site = f.site(rnd.choice(DEPOTS))
    began = time.time()
    names = {
        "member": [rnd.choice(site)],
        "site": site,
        "site+wipe": site,
        "tally": [rnd.choice(f.tallies)],
        "tallies2": rnd.sample(f.tallies, 2),
        "tallies": f.tallies,
        "all": list(f.nodes),
        "some": rnd.sample(list(f.nodes), 3),
        "machine": [rnd.choice(f.site(d)) for d in DEPOTS],
        "full": [rnd.choice(list(f.nodes))],
        "fullsite": site,
        "fulltallies": f.tallies,
    }[fault]
    if fault.startswith("full"):
        for n in names:
            f.disks[n].fill(rnd.choice([0, 0, 8192, 100000]))
        time.sleep(rnd.uniform(4, 12))
        if rnd.random() < 0.4:
            fault += "+cut"
            f.cut(*names)
            f.boot(*names)
            time.sleep(3)
        for n in names:
            f.disks[n].empty()
        back = time.time()
    else:
        f.cut(*names)
        time.sleep(max(0, began + AWAY - time.time()))
        if fault == "site+wipe":
            f.wipe(rnd.choice(site))
        f.boot(*names)
        back = time.time()
        if rnd.random() < 0.25 and fault != "site+wipe":
            time.sleep(rnd.uniform(0.5, 4))
            fault += " twice"
            f.cut(*names)
            f.boot(*names)
            back = time.time()
    well = until(lambda: not f.sick(), 90)
    healthy = time.time() - back
    if not (well and until(current, 90)):
        problems.append(
            f"no recovery after {fault} of {names}: {f.sick()}, dead {f.dead()}, progress {[(k, now() - v[-1][1]) for k, v in reached.items() if v and now() - v[-1][1] > 5000]}"
        )
    stall = longest(advances(began))
    stalls[fault].append(round(stall, 1))
    say(
        f"{fault:15} {','.join(names):42} away {back - began:4.1f} s, healthy {healthy:4.1f} s later, current {time.time() - back:4.1f} s later; no acks for",
        f"{max(longest([t for t in acks[d] if t > began - 1]) for d in DEPOTS):4.1f} s, no progress for {stall:4.1f} s; at {time.strftime('%T', time.gmtime(began))}, load {os.getloadavg()[0]:.0f}",
    )
stop.set()
[t.join(30) for t in workers]
last = now()
if not until(lambda: all(v and v[-1][1] > last + 3000 for v in reached.values()), 60):
    problems.append("progress did not reach the end")
quit.set()
facts, late = [], []
for d in DEPOTS:
    for stream, into in (("scan", facts), ("scan_late", late)):
        r = f.insist(f.site(d), "GET", f"/v1/facts/{stream}", timeout=60)
        if r.status != 200:
            problems.append(f"the audit of {d} got {r}")
        else:
            into += map(json.loads, r.body.splitlines())
    if (f.insist(f.site(d), "GET", "/v1/counts/dispatch?through=0", token=f.analyst).json.get("closed") or 10**18) < closes[d]:
        problems.append(f"{d} lost a close")
held, held_late = collections.Counter(map(key, facts)), collections.Counter(map(key, late))


def expect(none, what):
    if none:
        problems.append(f"{len(none)} {what}, such as {sorted(none)[:3]}")


expect(acked - set(held), "acknowledged facts are lost")
expect(kept_late - set(held_late), "kept late facts are lost")
expect([k for k, n in (held + held_late).items() if n > 1], "facts are stored twice")
expect(set(held + held_late) - sent, "facts were never sent")
truth = oracle(facts)
for (node, program), got in delivered.items():
    expect(set(got) - set(truth[program]), f"answers of {program} at {node} are false")
    expect(set(truth[program]) - set(got), f"answers of {program} never came at {node}")
    expect(
        [row for row, after in got.items() if after >= truth[program].get(row, 10**18)],
        f"answers of {program} came at {node} after the progress that covers them",
    )
    again = []
    for e, _, d in f.events(node, program, 120):
        if e == "answer":
            again.append(tuple(d["row"].values()))
        elif e == "progress" and d["through"] > last + 3000:
            break
    expect(set(got) - set(again), f"delivered answers of {program} are gone at {node}")
    expect([r for r, n in collections.Counter(again).items() if n > 1], f"answers of {program} are stored twice at {node}")
for id in rnd.sample(sorted(seals), min(60, len(seals))):
    for n in f.tallies:
        r = f.insist(n, "GET", f"/v1/seals/{id}", seconds=10)
        if r.status != 200 or len(r.json["marks"]) != 2:
            problems.append(f"seal {id} at {n}: {r}")
            continue
        expect(
            [str(m) for m in r.json["marks"] if m["count"] != sum(x["depot"] == m["depot"] and x["at"] <= m["through"] for x in facts)],
            "marks have a wrong count",
        )
for n in f.tallies:
    listed = {p["name"] for p in f.insist(n, "GET", "/v1/programs").json["programs"]}
    expect(deployed - listed, f"deploys are lost at {n}")
    expect(removed & listed, f"removed programs are back at {n}")
for n in f.nodes:
    expect([t[:6] for t in revoked[-40:] + revoked[::5] if f.insist(n, "GET", "/v1/me", token=t).status != 401], f"revoked tokens work at {n}")
    expect([t[:6] for t in issued if f.insist(n, "GET", "/v1/me", token=t).status != 200], f"issued tokens fail at {n}")
    expect([str(x.name) for x in f.disks[n].at.glob("damaged-*")], f"stores were condemned at {n}")
    expect(f.grep(n, "HALTING"), f"halts at {n}")
expect(f.exits(), "nodes exited")
say("no progress for, in seconds:", dict(stalls))
verdict(
    bool(problems),
    "; ".join(problems[:12])
    or f"{sum(map(len, stalls.values()))} faults, {len(acked)} facts, {len(kept_late)} late facts, {sum(map(len, truth.values()))} answers, {len(deployed) + len(removed)} deploys, {len(revoked)} revocations",
)
