"""Scenarios in which rules, tables, the schema and the nodes change, and analysts ask questions, while nodes fail."""
import json
import random
import time
from datetime import datetime, timezone

import everyday
from clients import SECRET, Scanner, change, now, spawn
from fleet import tallymark, until
from lanes import PRIORITIES, follow, spread
from longlife import expires, havoc, members, retain
from model import COLUMNS, FOREVER, HOUR, NORTHGATE, source
from timeline import amended, reads_a_table
from trial import STORM

# Each program takes turns among rules that have the same output.
VARIANTS = {rules[0]: rules for rules in [
    *([name, f"{name}.12", f"{name}.36"] for name in (
        "not_received", "worst_depot", "late_per_route", "no_deliveries", "cut_off", "page_once", "volume", "missing_unless_contained")),
    ["missing.24", "missing.12", "missing.36"], ["roamer.2", "roamer.3"], ["zoned.1", "zoned.2"], ["following.0", "following.3"],
    ["ranked.50", "ranked.95"], ["daily.kathmandu", "daily.auckland"], ["sessions.3", "sessions.9"]]}
REWRITES = {rules[0]: rules for rules in [
    ["lost.24.north.any", "lost.12.any.here", "lost.36.chief.d001"], ["fresh.12.any.any", "fresh.24.R1.here", "fresh.12.north.around"],
    ["legs.12.any", "legs.36.any"], ["hauled.12.any", "hauled.24.any"], ["handled.4.3", "handled.12.3", "handled.12.4"],
    ["skipped.0.arrive", "skipped.0.delivered"], ["patient.4.any", "patient.12.R1"], ["overdue.0.any", "overdue.12.R1"],
    ["rescanned.2.any", "rescanned.12.any"], ["crowded.2.any", "crowded.12.any"], ["routed.2.north", "routed.12.any"],
    ["paged.1.any", "paged.12.R1"], ["piled.1.any", "piled.3.R0"], ["trail.0.d000", "trail.0.d001"], ["chain.12.d000", "chain.24.d001"],
    ["aboard.1.any", "aboard.3.any", "aboard.6.any"], ["unseen", "unseen.12"], ["totals", "totals.36"]]}
EVERYDAY = ["missing", *(f"{shape}.{zone}" for shape in ("daily", "overnight") for zone in everyday.ZONES), "weekly.london", "weekly.havana",
            "monthly.havana", "monthly.auckland", "weekend.london", "weekend.havana", "following.0", "following.30", "ranked.50", "ranked.95",
            "ranked.100", "punctual.3", "sessions.9", "roamer.3"]


def revise(t, path, parameter, body, r):
    """Repeats a change until the reply is definite. The result is the time from which it holds, or None."""
    time_ = r.choice((None, None, t.clock() + r.randrange(12 * t.hour), t.clock() + r.randrange(48) * t.hour // 4 + r.choice((-1, 0, 1)),
                      t.clock(), t.clock() - r.randrange(3 * t.hour)))
    reply = change(t, "PUT", path + ("" if time_ is None else f"{parameter}={time_}"), body, admin=True)
    t.tally[f"{parameter.strip('?&')} {reply.status}"] += 1
    taken = reply.json.get(parameter.strip("?&"))
    t.probe("replace", reply.status == 200 and time_ in (None, taken) or reply.status == 409 and time_ is not None
            or reply.status == 422 and t.record["keep_facts"] and b"expired" in reply.body,
            f"PUT {path} at {time_} got {reply.status} {reply.body[:400]}")
    t.record["revisions"].append((now(), path, time_, reply.status, taken, reply.json.get("version")))
    return (-FOREVER if taken is None else taken) if reply.status == 200 else None


def replace(t, name, r):
    entry = t.record["programs"][name]
    rules = r.choice([rules for rules in t.variants[entry["program"]] if rules != entry["rules"][-1][1]])
    if (start := revise(t, f"/v1/programs/{name}?replace=true", "&start", source(rules, t.hour), r)) is not None:
        entry["rules"] = amended(entry["rules"], start, rules)


def new_table(t, r):
    name, mark = r.choice(("region", "route_stop")), f"x{r.randrange(10**6)}"  # The mark makes each table differ from the last.
    rows = ([(d, r.choice(("north", "south", mark))) for d in t.named[1:]] + [(t.named[0], mark)] if name == "region" else
            [(route, d) for route in ("R0", "R1", "R2", mark) for d in sorted(r.sample(t.named, r.randint(1, len(t.named))))])
    if (start := revise(t, f"/v1/statics/{name}", "?from", "".join("\t".join(row) + "\n" for row in rows), r)) is not None:
        t.record["tables"] = {**t.record["tables"], name: amended(t.record["tables"].get(name, []), start, rows)}


def ask(t, program, r):
    start = r.choice((None, t.clock() - r.randrange(60 * HOUR)))
    through = r.choice((None, t.clock() + r.randrange(2 * HOUR), t.clock() - r.randrange(30) * HOUR // 4 - r.randrange(2)))
    start = None if start is not None and (start < 0 or start >= (through or t.clock() - 40 * HOUR)) else start
    query = "&".join(f"{key}={value}" for key, value in (("start", start), ("through", through)) if value is not None)
    node, sent = r.choice(t.fleet.tallies), now()
    reply = t.fleet.ask(node, "POST", f"/v1/ask?{query}", source(program, t.hour), timeout=15)
    lines = [json.loads(line) for line in reply.body.splitlines()] if reply.status == 200 else []
    t.tally["ask done" if lines and lines[-1].get("done") else f"ask {reply.status}"] += 1
    t.probe("ask", reply.status == 200 or reply.unknown, f"asking {program}?{query} got {reply.status} {reply.body[:300]}")
    if lines and (through is not None or "tallymark-through" in reply.headers):
        t.record["questions"].append({
            "program": program, "start": start, "through": int(reply.headers["tallymark-through"]) if through is None else through,
            "by_default": through is None, "node": node, "sent": sent, "got": now(), "lines": lines, "tables": t.record["tables"]})


def asker(t, programs, number):
    r = random.Random(f"{t.seed}ask{number}")
    while not t.calm:
        ask(t, r.choice(programs), r)
        time.sleep(0.5)


def doubter(t):
    """Asks why `missing` has a row or lacks it: for old and new scans, in whole and in part, and for scans that were never made."""
    r = random.Random(f"{t.seed}why")
    while not t.calm:
        posts = [p for p in t.record["posts"][-r.choice((30, 900, 5000)):] if p["stream"] == "scan"]
        if posts:
            p, d, at = r.choice(r.choice(posts)["facts"])[:3]
            whole = {"parcel": p, "depot": d, "last_seen": at}
            row = r.choice((whole, whole, whole, {"parcel": p}, {"parcel": p, "depot": d}, {**whole, "last_seen": at - 7}))
            node, sent = r.choice(t.fleet.tallies), now()
            reply = t.fleet.ask(node, "POST", "/v1/programs/missing/why", {"relation": "missing", "row": row}, timeout=15)
            t.tally[f"why {reply.json.get('verdict', reply.status)}"] += 1
            t.probe("why", reply.status == 200 or reply.unknown, f"why {row} got {reply.status} {reply.body[:300]}")
            t.probe("private", SECRET.encode() not in reply.body, f"why {row} shows a signer")
            if reply.status == 200:
                t.record["explanations"].append({"row": row, "node": node, "sent": sent, "got": now(), "reply": reply.json})
        time.sleep(0.2)


def reviser(t, number):
    """Each of three changes its own programs. The first also changes the tables, and so knows which ones a question must see."""
    r, count = random.Random(f"{t.seed}revise{number}"), 0
    while not t.calm:
        step, count = r.random() if number == 0 else 1, count + 1
        if step < 0.5:
            new_table(t, r)
        elif step < 0.7:
            ask(t, r.choice(list(filter(reads_a_table, t.variants))), r)
        elif step < 0.8:
            program = r.choice(list(filter(reads_a_table, t.variants)))
            follow(t, f"later{count}", program, r.choice((None, r.randrange(t.clock() + 1))), r.choice(PRIORITIES))
            t.record["programs"][f"later{count}"]["rules"] = [(-FOREVER, program)]
        else:
            replace(t, r.choice(list(t.variants)[number::3]), r)
        time.sleep(r.uniform(0.2, 2))


def list_versions(t):
    for name, entry in t.record["programs"].items():
        if "rules" in entry:
            entry["versions"] = change(t, "GET", f"/v1/programs/{name}/versions").json["versions"]


def wind_up(t):
    """A run that was cut short can be judged only once each change has its reply, and the versions are listed."""
    t.calm = True
    if any("rules" in entry for entry in t.record["programs"].values()):
        t.fleet.network()
        for thread in t.sidelines:
            thread.join()
        list_versions(t)


def conclude(t, *proofs):
    t.finish()
    list_versions(t)
    t.notes.append(", ".join(f"{what}: {count}" for what, count in sorted(t.tally.items())))
    for what in proofs:
        t.probe("checker", t.tally[what], f"there was no `{what}`, so this proves nothing")


def revisable(t, variants, *options):
    t.variants = variants
    t.found(3, "--proxy", *options, density=8)
    f = spread(t, ["missing", *variants])
    for name in variants:
        t.record["programs"][name]["rules"] = [(-FOREVER, name)]
    f.back_up(*f.nodes)
    t.sidelines += [spawn(t, lambda number=number: reviser(t, number)) for number in range(3)]
    return f


def versions(t, variants=VARIANTS):
    """Rules and tables are replaced all the time, also while a site is behind and while nodes lose their disks."""
    f = revisable(t, variants, "--tallies", 4, "--shards", 2)
    time.sleep(12)
    with t.fault("a site cut off in a storm"):
        f.network(seed=t.seed, cut=["d001"], **STORM)
        time.sleep(10)
        f.network()
    t.crash("everything killed", list(f.nodes))
    for _ in range(4):
        time.sleep(4)
        havoc(t, 1, (f.tallies, f.tallies) if t.random.random() < 0.7 else (members(t), members(t)))
    time.sleep(4)
    t.crash("one twin emptied and the other killed", t.placement()[0]["twins"], lambda first, _: f.empty(first))
    time.sleep(4)
    conclude(t, "start 200", "start 409", "from 200")


def rewrites(t):
    """The same with recursions, states and thresholds, and with new rules that run elsewhere or read other tables."""
    versions(t, REWRITES)


def rolling(t):
    """The same under a wall clock, with facts that expire, so that a version cannot be evaluated again from its start."""
    t.found(2, "--proxy", "--tallies", 4, "--shards", 2, wall=True, density=2)
    t.record["epoch"], names = t.origin - 100 * t.hour, ["missing.24", "not_received", "late_per_route", "no_deliveries", "volume", "zoned.1"]
    f, t.variants = spread(t, names), VARIANTS
    retain(t, 150 * t.hour, None)
    for name in names:
        t.record["programs"][name]["rules"] = [(-FOREVER, name)]
    f.back_up(*f.nodes)

    def changes():
        r = random.Random(f"{t.seed}rolling")
        while not t.calm:
            new_table(t, r) if r.random() < 0.3 else replace(t, r.choice(names), r)
            time.sleep(r.uniform(0.1, 1))

    t.sidelines.append(spawn(t, changes))
    time.sleep(25)
    for _ in range(5):
        havoc(t, 1, (f.tallies, f.tallies))
        time.sleep(5)
    expires(t, "the faults")
    conclude(t, "start 200", "from 200")


def questions(t):
    """Calendars, percentiles and unbounded `min`, deployed and asked, over the ends of summer time in London and Havana."""
    t.epoch = t.record["epoch"] = int(datetime(2026, 10, 23, tzinfo=timezone.utc).timestamp()) * 1000
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f = spread(t, EVERYDAY)
    f.back_up(*f.nodes)
    asked = EVERYDAY + ["page_once", "reached", "worst_depot", "moved_while_held", "missing_unless_contained", "route_in_trouble", "signed"]
    t.sidelines += [spawn(t, lambda: asker(t, asked, 0)), spawn(t, lambda: asker(t, asked, 1)), spawn(t, lambda: doubter(t)),
                    spawn(t, lambda: asker(t, ["missing"], 2))]
    time.sleep(20)
    with t.fault("a silent site, then cut off"):
        t.scanners["d001"].hold()
        time.sleep(6)
        f.network(cut=["d001"])
        time.sleep(6)
        t.settle("own-need", "d001 is silent and cut off")
        f.network()
        t.scanners["d001"].held = False
    for program in EVERYDAY[1::2]:
        follow(t, f"later.{program}", program, t.clock() - t.random.randrange(30 * HOUR), t.random.choice(PRIORITIES))
    havoc(t, 60, (members(t), f.tallies))
    time.sleep(10)
    conclude(t, "ask done", "why derived", "why refuted", "why waiting", "why no candidate")


class WeighingScanner(Scanner):
    """Uses the added stream and column once it has been told of them, and then spells out the default in some retries."""
    weighs_after = FOREVER

    def traffic(self, after, through):
        out = super().traffic(after, through)
        out["weighed"] = [(p, d, at) for p, d, _, at in out["dispatch"][::2] + [(x[0], x[1], 0, x[2]) for x in out["scan"][::2]]
                          if at > self.weighs_after]
        return out

    def encode(self, stream, fact):
        columns = super().encode(stream, fact)
        if stream == "scan" and self.weighs_after < FOREVER and (fact[2] > self.weighs_after or self.random.random() < 0.5):
            columns["weight"] = everyday.weight(fact[2], self.weighs_after)
        return columns


def grow_schema(t):
    old = (NORTHGATE / "schema.dl").read_text()
    new = old.replace("route: symbol,\n", "weight: number = 7, route: symbol,\n") + """
        .stream weighed(parcel: symbol blinded, depot: symbol owner, at: time clock)
        .static tariff(grams: number, cents: number)"""
    put = lambda text: change(t, "PUT", "/v1/schema", text, admin=True)
    for text in (new.replace(" = 7", ""), new.replace(" private", ""), new.replace("symbol blinded", "symbol", 1), new.replace("due", "by")):
        t.probe("schema", put(text).status == 422, f"a schema that does not only add was not refused: {text}")
    t.probe("schema", change(t, "PUT", "/v1/schema", new).status == 403, "an analyst may change the schema")
    for text, status in ((new, 200), (new, 200), (old, 422), (new.replace("= 7", "= 8"), 422)):
        t.probe("schema", (reply := put(text)).status == status, f"the schema got {reply.status}, not {status}: {reply.body[:300]}")
    WeighingScanner.weighs_after = t.clock() + HOUR


def remove(t, name):
    f = t.fleet
    try:
        tallymark("remove-node", "--dir", f.dir, name)
    except RuntimeError as failure:
        t.notes.append(str(failure)[:300])
        return False
    f.down.add(name)
    f.tallies = [n for n in f.tallies if n != name]
    return True


def growth(t):
    """The schema grows while a site is cut off, disks from before it come back, and tally nodes are removed, one of them dead."""
    COLUMNS["weighed"], t.scanner = ("parcel", "depot", "at"), WeighingScanner
    f = revisable(t, VARIANTS, "--tallies", 5, "--shards", 2)
    time.sleep(6)
    with t.fault("the schema grows while a site is cut off and a member is dead"):
        f.network(seed=t.seed, cut=["d001"], **STORM)
        f.kill("d002-b")
        grow_schema(t)
        after = WeighingScanner.weighs_after
        for program in (f"heavy.{after}", "unweighed.2"):
            follow(t, program, program, None, "normal")
        f.kill("d000-a", "t1")
        f.restore("d000-a", "t1")
        f.start("d000-a", "t1", "d002-b")
        time.sleep(5)
        f.network()
    t.crash("sites killed, one disk of each from before the schema grew", members(t), lambda *_: f.restore("d000-b", "d001-a", "d002-a"))
    t.probe("remove", change(t, "DELETE", "/v1/tallies/t0", admin=True).status == 409, "a voter can be removed")
    for name in ("t3", "t4"):
        with t.fault(f"{name} is removed while others are killed"):
            if name == "t4":
                f.kill(name)
            removal = spawn(t, lambda: t.probe("remove", until(lambda: remove(t, name), 60), f"{name} cannot be removed"))
            time.sleep(2)
            f.kill("t2", "d001-b")
            f.start("t2", "d001-b")
            removal.join(100)
            t.probe("remove", until(lambda: not f.pid(name), 20), f"{name} runs on after its removal")
            f.kill(name)
            del f.nodes[name]
    havoc(t, 20, (members(t), f.tallies))
    follow(t, "later.heavy", f"heavy.{after}", after - 5 * HOUR, "background")
    conclude(t, "start 200", "from 200")
    for member in members(t):
        stored = list(map(json.loads, f.ask(member, "GET", "/v1/facts/scan").body.splitlines()))
        wrong = [fact for fact in stored if fact["weight"] != everyday.weight(fact["at"], after)]
        t.probe("schema", stored and not wrong, f"{member} has {wrong[:1]}")
    for name in f.tallies:
        listed = f.ask(name, "GET", "/v1/tallies").body
        t.probe("remove", b'"t0"' in listed and b'"t3"' not in listed and b'"t4"' not in listed, f"{name} lists {listed}")
