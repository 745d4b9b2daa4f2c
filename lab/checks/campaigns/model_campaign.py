#!/usr/bin/env python3
"""model_campaign.py PRODUCT_DIR [SECONDS [SEED [OPTIONS OF up...]]]

One depot under a manual clock, against a model in Python. Every reply, audit, count and seal is compared, through retries, late facts, facts far in
the future, crowded milliseconds, a growing schema, expiry, power cuts, and disks that are emptied, old or full.
"""

from powercut import *
import collections, random

SECONDS = int(sys.argv[2]) if len(sys.argv) > 2 else 120
r = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else 1)
RETAIN = 64_000
columns = {"a": [], "b": []}  # the added columns of each stream, with their defaults


def schema():
    return "".join(
        f".stream {s}(k: symbol, depot: symbol owner, at: time clock" + "".join(f", {c}: {t} = {json.dumps(d)}" for c, t, d in cs) + ")\n"
        for s, cs in columns.items()
    )


def audit(f, depot, seconds=30, stream="scan"):
    """The depot's facts, or None if it does not serve."""
    r = f.insist(f.site(depot), "GET", f"/v1/facts/{stream}", seconds=seconds, timeout=60)
    return [json.loads(l) for l in r.body.splitlines()] if r.status == 200 else None


def data(f, node):
    return Path(f.nodes[node]["data"])


class Own(PoweredFleet):
    def up(s, *o):
        (s.root / "schema.dl").write_text(schema())
        shutil.rmtree(s.root / "static")
        (s.root / "static").mkdir()
        super().up("--schema", s.root / "schema.dl", *o[2:])


f = Own("model", "--depots", 1, "--tallies", 2, "--clock", "manual", "--retain", "64s", *sys.argv[4:])
site = f.site("d000")
NEVER = -(2**63)
COUNT = ".decl n(w: time, c: number)\n.output n\nn(w, c) :- %s{at: t}, w = bucket(t, 5s), c = count : { %s{k: k, at: u}, bucket(u, 5s) = w }.\n"
setup(f.insist("t0", "PUT", "/v1/programs/count", COUNT % ("a", "a")).status == 201, "deploy")
setup(
    f.insist(
        "t0",
        "PUT",
        "/v1/programs/local",
        ".decl o(k: symbol, at: time)\n.output o\no(k, t) :- a{k: k, depot: d, at: t}, !{ a{k: k, depot: d, at: u}, t < u, u <= t + 9s }.\n",
    ).status
    == 201,
    "deploy",
)
held, kept, closed, pool = (
    collections.defaultdict(set),
    collections.defaultdict(dict),
    {s: NEVER for s in ("a", "a_late", "b", "b_late")},
    collections.defaultdict(list),
)
forgotten = collections.defaultdict(lambda: NEVER)
t = 100_000
done = collections.Counter()
given = collections.defaultdict(dict)
seals = []
quit = threading.Event()


def fail(what):
    say(dict(done), f.sick(), f.exits(), [f.grep(n, "HALTING", width=900) for n in f.nodes])
    verdict(True, what)


def canon(s, row):
    return (row["k"], row["at"], frozenset((c, row[c]) for c, _, d in columns[s] if row.get(c, d) != d))


def ask(*a, **k):
    return f.insist(r.sample(site, len(site)), *a, seconds=60, timeout=6, **k)


def follow(node, program):
    cursor = None
    while not quit.is_set():
        for e, id, d in f.events(node, program, 10**6, cursor, quiet=2):
            cursor = id or cursor
            if e == "answer":
                given[program][tuple(d["row"].values())] = 1
                seals.append(d["seal"]["id"])
            elif e == "progress":
                given["progress"][program] = max(d["through"], given["progress"].get(program, 0))
            elif e != "status":
                given["events"][program, e] = d
        time.sleep(0.1)


for k in (("t0", "count"), ("t1", "local")):
    threading.Thread(target=follow, args=k, daemon=True).start()


def append():
    s = r.choice(["a", *columns])
    rows = []
    crowd = t + r.randrange(3000)
    keep = r.random() < 0.6
    size = r.choice([1, 3, 20, 200, 3000])
    shape = r.random()
    for _ in range(size):
        x = r.random()
        if pool[s] and x < 0.3:
            row = dict(r.choice(pool[s][-4000:] if r.random() < 1 - 0.2 / size else pool[s]))
        else:
            row = dict(
                k=f"k{r.randrange(5000)}",
                depot="d000",
                at=crowd if shape < 0.2 else t + r.randrange(10**6) if x > 1 - 0.3 / size else t + r.randrange(-2500 if shape > 0.7 else 0, 4000),
            )
        for c, kind, d in columns[s]:
            if c not in row and r.random() < 0.2:
                row[c] = r.choice([d, d, "x" if kind == "symbol" else 5])
        rows.append(row)
    reply = ask("POST", f"/v1/facts/{s}" + "?late=keep" * keep, lines(rows))
    facts = [canon(s, x) for x in rows]
    if reply.status == 409 and "expired_through" in reply.json:
        forgotten[s] = reply.json["expired_through"]
        done["expired"] += 1
        # A fact that was kept as late is known until the time at which it counts has expired, in a stream of its own.
        old = {i for i, x in enumerate(facts) if x[1] <= forgotten[s]}
        listed = set(reply.json["late"])
        wrong = (listed - old) | {i for i in old - listed if not (keep and facts[i] in kept[s])}
        wrong |= {i for i in listed if keep and kept[s].get(facts[i], NEVER) > closed[s + "_late"]}
        if forgotten[s] > closed[s] or wrong:
            fail(f"a wrong expiry of {s} through {forgotten[s]}, closed through {closed[s]}: lines {sorted(wrong)} of {reply}")
        if reply.tries > 1:
            note_unanswered_try(s, [x for x in facts if x not in held[s] and x[1] > forgotten[s]], keep)
        return
    late = [i for i, x in enumerate(facts) if x[1] <= closed[s] and x not in held[s]]
    if (reply.status, reply.json.get("late", [])) != (409 if late and not keep else 200, late):
        fail(f"{s}: {reply}, where the late lines are {late[:9]}")
    if reply.status == 200:
        pool[s] += rows
        done["facts"] += len(rows)
        held[s].update(x for x in facts if x[1] > closed[s])
        for i in late:
            kept[s].setdefault(facts[i], max(closed[s], closed[s + "_late"]) + 1)


def note_unanswered_try(s, facts, keep):
    """It was made before those lines expired, so it may have been stored. Then all of it was, which the next audit holds it to."""
    late = [x for x in facts if x[1] <= closed[s]]
    stored = {canon(s, x) for name in (s, s + "_late") for x in audit(f, "d000", 60, name) or ()}
    if (keep or not late) and any(x in stored and x not in kept[s] for x in facts):
        held[s].update(x for x in facts if x[1] > closed[s])
        for x in late:
            kept[s].setdefault(x, max(closed[s], closed[s + "_late"]) + 1)


def close_some():
    global t
    t += r.randrange(1500)
    some = r.sample(sorted(closed), r.randint(1, 3)) if r.random() < 0.3 else None
    through = t - r.randrange(2000)
    if ask("POST", "/v1/close", {"through": through, **({"streams": some} if some else {})}).status != 200:
        fail("a close was refused")
    for s in some or closed:
        closed[s] = max(closed[s], through)


def grow():
    if r.random() < 0.3:
        s = f"s{len(columns)}"
        columns[s] = []
        closed[s] = closed[s + "_late"] = min(closed.values())
    else:
        s = r.choice(list(columns))
        columns[s].append((f"c{len(columns[s])}", *r.choice([("symbol", ""), ("symbol", "none"), ("number", 0), ("number", -7), ("float", 1.5)])))
    if f.insist(f.tallies, "PUT", "/v1/schema", schema(), token=f.admin).status != 200:
        fail("the schema was refused")
    if not until(lambda: all(f.ask(n, "GET", "/v1/schema").json.get("revision") == done["grow"] + 1 for n in site), 20):
        fail("the schema did not arrive")


def check():
    for s in columns:
        for name, want in ((s, {x: x[1] for x in held[s]}), (s + "_late", kept[s])):
            got = audit(f, "d000", 60, name)
            if got is None:
                done["broken audits"] += 1
                continue
            got = [(canon(s, x), x.get("recorded", x["at"])) for x in got]
            gone = min(closed.values()) - RETAIN
            if len(set(got)) != len(got) or not set(got) <= set(want.items()) or {x for x in want.items() if x[1] > gone} - set(got):
                fail(
                    f"the audit of {name} has {len(got)} facts, {len(set(got))} distinct; unknown {list(set(got) - set(want.items()))[:2]}; lacking {list({x for x in want.items() if x[1] > gone} - set(got))[:2]}"
                )
            c = ask("GET", f"/v1/counts/{name}?through={2**53}", token=f.analyst).json
            done["expired facts"] = max(done["expired facts"], c.get("expired", 0))
            if "held" in c and (c["held"] + c["expired"] != len(want) or (c["closed"] or NEVER) != closed[name]):
                fail(f"the count of {name} is {c}, and should be {len(want)}, closed at {closed[name]}")
    for id in seals[-3:]:
        for m in f.ask("t0", "GET", f"/v1/seals/{id}").json.get("marks", []):
            done["marks"] += 1
            if m["count"] != sum(x[1] <= m["through"] for x in held[m["stream"]]):
                fail(f"a wrong mark: {m}")


olds = {}


def fault():
    kind = r.choice(["cut", "cut", "both", "all", "wipe", "wipe", "old", "old", "full"])
    n = r.choice(site)
    names = site if kind == "both" else list(f.nodes) if kind == "all" else [n]

    def power():
        time.sleep(wait)
        f.cut(*names)
        change()
        f.boot(*names)

    def room():
        f.disks[other].fill(int(wait * 10**7))
        time.sleep(7)
        f.disks[other].empty()

    other = r.choice(list(f.nodes))
    racer = threading.Thread(target=room if kind == "full" else power)
    wait = r.random() * 0.05

    def change():
        if kind == "wipe":
            f.wipe(n)
        elif kind == "old" and n in olds:
            f.wipe(n)
            sh("cp", "-a", olds[n], data(f, n) / "store")
        if kind == "cut" and (n not in olds or wait < 0.015):
            olds[n] = f.root / f"old-{n}"
            shutil.rmtree(olds[n], ignore_errors=True)
            sh("cp", "-a", data(f, n) / "store", olds[n])

    racer.start()
    for _ in range(4):
        append()
    racer.join()
    done[kind] += 1
    if not until(lambda: not f.sick(), 60):
        fail(f"no recovery after {kind} of {names}")


end = time.time() + SECONDS
while time.time() < end:
    step = r.choices([append, close_some, grow, check, fault], [100, 60, 0.6 * (done["grow"] < 14), 1.5, 2])[0]
    step()
    done[step.__name__] += 1
    time.sleep(0.01)
check()
t += 20_000
ask("POST", "/v1/close", {"through": t})
if not until(lambda: all(given["progress"].get(p) == t for p in ("count", "local")), 60):
    fail(f"progress is at {given['progress']}, and not {t}. {given['events']}")
pairs = {x[:2] for x in held["a"]}
times = collections.defaultdict(list)
for k, at in pairs:
    times[k].append(at)
want = {
    "count": {x for x in collections.Counter(at // 5000 * 5000 for _, at, _ in held["a"]).items() if x[0] + 4999 <= t},
    "local": {(k, at) for k, at in pairs if at + 9000 <= t and not any(at < u <= at + 9000 for u in times[k])},
}
for p in want:
    lacking = set() if (p, "expired") in given["events"] else want[p] - set(given[p])
    if lacking or set(given[p]) - want[p]:
        fail(f"{p}: false {sorted(set(given[p]) - want[p])[:3]}, lacking {sorted(lacking)[:3]}")
if f.exits():
    fail("nodes exited")
for x in olds.values():
    shutil.rmtree(x)
verdict(False, f"{dict(done)}; answers {[(len(given[p]), len(want[p])) for p in want]}; {list(given['events'])}")
