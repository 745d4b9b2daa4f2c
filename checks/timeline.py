"""Judges versions, questions and explanations. A timeline is a list of (T, value): the value is in force after T."""
from collections import defaultdict

from model import FOREVER, RELATION, Model, statics


def reads_a_table(program):
    return program.split(".")[0] in ("late_per_route", "no_deliveries", "cut_off", "zoned", "patient") or "north" in program


def amended(timeline, time, value):
    """A change overrides whatever has not begun by its own time."""
    return [step for step in timeline if step[0] < time] + [(time, value)]


def in_force(timeline, time, before=None):
    return next((value for start, value in reversed(timeline) if start < time), before)


def final_at(way):
    last, needs = way
    return max([last] + [need[1] for need in needs])


def spliced(judge, rules, tables):
    """The derivations that fall into the time of their own rules and tables, and the (time, row) of each answer that must come."""
    r, ways, owed, earlier = judge.r, defaultdict(list), set(), []
    cuts = sorted({start for timeline in (rules, *tables.values()) for start, _ in timeline})
    for start, end in zip(cuts, cuts[1:] + [FOREVER]):
        program = in_force(rules, end)
        static = {name: in_force(tables.get(name, ()), end, rows) for name, rows in statics(r["named"]).items()}
        key = program, repr(static) if reads_a_table(program) else None
        if key not in judge.models:
            judge.models[key] = Model(judge.facts, r["named"], r["hour"], None, r["horizon"], r["epoch"], static).answers(program)
        for row, found in judge.models[key].items():
            if inside := [way for way in found if start < final_at(way) <= end]:
                ways[row] += inside
                if min(map(final_at, found)) > start:
                    owed.add((min(map(final_at, found)), row))
            # A row that earlier rules were still waiting on, and that these make final before their time, needs what both need.
            for before in earlier:
                both = [(max(last, own[0]), (*needs, *own[1])) for last, needs in before.get(row, ()) for own in found if needs and final_at(own) <= start]
                for way in both:
                    if start < final_at(way) <= end:
                        ways[row].append(way)
                        if before is earlier[-1] and way[0] <= start:
                            owed.add((final_at(way), row))
        if all(judge.models[key] is not before for before in earlier[-1:]):
            earlier = [before for before in earlier if before is not judge.models[key]] + [judge.models[key]]
    return dict(ways), owed


def versions(judge):
    """Each answer bears the number of a version in whose time it became final."""
    for s in judge.r["subscriptions"]:
        entry = judge.r["programs"][s["name"]]
        if not entry.get("versions"):
            continue
        spans = {v["version"]: (-FOREVER if v["from"] is None else v["from"], FOREVER if v["through"] is None else v["through"])
                 for v in entry["versions"]}
        model = judge.model(s["name"])
        for kind, _, data in s["events"]:
            if kind == "answer" and (row := tuple(data["row"].values())) in model:
                start, end = spans.get(data.get("version"), (0, 0))
                judge.hold("version", any(start < final_at(way) <= end for way in model[row]),
                           lambda: f"{s['name']}: {row} is final at {final_at(model[row][0])}, and has version {data.get('version')} of {spans}")


def questions(judge):
    for q in judge.r["questions"]:
        model, owed = spliced(judge, [(-FOREVER, q["program"])], q["tables"])
        where = f"asking {q['program']} from {q['start']} through {q['through']} at {q['node']}"
        answers = [line for line in q["lines"] if "row" in line]
        rows, shape = [tuple(line["row"].values()) for line in answers], q["program"].split(".")[0]
        judge.hold("ask", len(rows) == len(set(rows)), f"{where}: a row came twice")
        for row, line in zip(rows, answers):
            right = row in model and min(map(final_at, model[row])) <= q["through"] and line["relation"] == RELATION.get(shape, shape)
            judge.hold("ask", right, lambda: f"{where}: {row} is not an answer by then: {model.get(row)}")
            if right:
                judge.answer(f"{where}: {row}", q["got"], line, model[row], None)
        if q["lines"][-1:] == [{"done": True}]:
            start = -FOREVER if q["start"] is None else q["start"]
            lacking = sorted({row for time, row in owed if start < time <= q["through"]} - set(rows))
            judge.hold("ask-done", not lacking, lambda: f"{where}: done without {len(lacking)}, such as {lacking[:3]}")
            judge.hold("ask-done", not q["by_default"] or q["through"] >= min(surely_closed(judge, q["sent"]).values()),
                       f"{where}: more was closed")


def surely_closed(judge, when):
    closed = dict.fromkeys(judge.r["depots"], -1)
    for close in judge.r["closes"]:
        if close["got"] and close["got"] < when and not close["streams"]:
            closed[close["depot"]] = max(closed[close["depot"]], close["through"])
    return closed


def explanations(judge):
    """Holds each `why` of `missing` against what was acknowledged before the call, and what was sent before the reply."""
    scans, day = defaultdict(dict), 24 * judge.r["hour"]
    for post in judge.r["posts"]:
        for line, fact in enumerate(post["facts"]):
            if post["stream"] == "scan" and post["status"] == 200 and line not in post["reply"].get("late", ()):
                scans[fact[0]].setdefault(fact, post)
    for e in judge.r["explanations"]:
        row, reply, trail = e["row"], e["reply"], scans[e["row"]["parcel"]]
        matches = [f for f in trail if f[4] != "delivered" and row.get("depot", f[1]) == f[1] and row.get("last_seen", f[2]) == f[2]]
        known = lambda facts: [f for f in facts if trail[f]["got"] < e["sent"]]
        possible = lambda facts: [f for f in facts if trail[f]["sent"] < e["got"]]
        witnesses = lambda f: [w for w in trail if f[2] < w[2] <= f[2] + day]
        closed, silent = surely_closed(judge, e["sent"]), reply.get("unreachable")
        derived = [f for f in matches if not witnesses(f) and all(judge.could_have_closed(d, "scan", e["got"]) >= f[2] + day for d in closed)]
        surely_derived = [f for f in known(derived) if min(closed.values()) >= f[2] + day]
        undecided = [f for f in possible(matches) if not known(witnesses(f)) and min(closed.values()) < f[2] + day]
        shown = [tuple(f.get(c) for c in ("parcel", "depot", "at", "route", "status", "due")) for f in reply["facts"]]
        among = lambda facts: shown and set(shown) <= {f[:6] for f in facts}
        fits = {"derived": lambda: among(derived),
                "waiting": lambda: reply["awaits"] and (silent or not surely_derived and among(undecided) and
                                                        all(closed[d] < max(f[2] for f in undecided) + day for d in reply["awaits"])),
                "refuted": lambda: all(possible(witnesses(f)) for f in known(matches)) and among(w for f in matches for w in witnesses(f)),
                "no candidate": lambda: not known(matches) and not shown}
        judge.hold("why", fits[reply["verdict"]]() and not any("signer" in f for f in reply["facts"]),
                   lambda: f"why {row} at {e['node']} got { {k: v for k, v in reply.items() if k != 'tree'} }, closed {closed}, scans {sorted(trail)}")
