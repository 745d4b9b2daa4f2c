"""Judges versions, questions and explanations. A timeline is a list of (T, value): the value is in force after T."""
import re
from collections import defaultdict, namedtuple

from model import FOREVER, HOUR, RELATION, Model, source, statics
from succession import Succession, Version, span

Way = namedtuple("Way", "stamp clocks last needs")

# The columns of each report's key. `daily` shows its group only as text.
KEYS = {"worst_depot": (0,), "totals": (0,), "sessions": (0, 2),
        **dict.fromkeys(("late_per_route", "volume", "following", "ranked", "daily", "crowded", "routed", "piled", "unseen"), (0, 1))}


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


def periods(judge, rules, tables):
    """(time, program, derivations) for each change of the rules, or of a table that they read."""
    r, changes = judge.r, {start for start, _ in rules}
    changes |= {start for name, timeline in tables.items() for start, _ in timeline if f"{name}(" in source(in_force(rules, start + 1), HOUR)}
    for start in sorted(changes):
        program = in_force(rules, start + 1)
        static = {name: in_force(tables.get(name, ()), start + 1, rows) for name, rows in statics(r["named"]).items()}
        key = program, repr(static) if reads_a_table(program) else None
        if key not in judge.models:
            judge.models[key] = Model(judge.facts, r["named"], r["hour"], None, r["horizon"], r["epoch"], static).derivations(program)
        yield start, program, judge.models[key]


def version(start, stopped_at, program, derivations):
    """No text here states its longest wait, so that is taken to be twice the longest that was seen."""
    rows, shape = defaultdict(list), program.split(".")[0]
    for row, last, needs, clocks in derivations:
        rows[row].append(Way(final_at((last, needs)), clocks, last, needs))
    wait = 2 * max((way.stamp - span(way)[0] for ways in rows.values() for way in ways), default=0)
    shows_a_time = re.search(rf"\.decl {RELATION.get(shape, shape)}\([^)]*: time", source(program, HOUR)) and shape != "daily"
    key = (lambda row: tuple(row[column] for column in KEYS[shape])) if shape in KEYS else None
    return Version(start, stopped_at, True, program, dict(rows), wait, bool(shows_a_time), key, shape != "daily")


def spliced(judge, rules, tables, listed=(), start=None):
    """The ways by which some version may give each row, the (time, row) of each answer that must come, and for each row its givers.

    A giver is the time at which a version began, and whether the row is marked `catch_up`.
    """
    stops = {one["from"]: one.get("stopped_at") for one in listed}
    chain = Succession([version(time, stops.get(time) or time, *rest) for time, *rest in periods(judge, rules, tables)], -FOREVER if start is None else start)
    ways, givers = defaultdict(list), defaultdict(set)
    for place, one in enumerate(chain.versions):
        for row in one.rows:
            for is_marked, found in ((False, chain.in_force(place, row)), (True, chain.catching_up(place, row))):
                for way in found:
                    ways[row].append((max(way.last, one.after + 1) if is_marked else way.last, way.needs))
                    givers[row].add((one.after, is_marked))
    return dict(ways), chain.owed, givers


def versions(judge):
    """Each answer bears the number of a version that may give it, and is marked just if it catches up."""
    for s in judge.r["subscriptions"]:
        entry = judge.r["programs"][s["name"]]
        if not entry.get("versions"):
            continue
        begins = {v["version"]: -FOREVER if v["from"] is None else v["from"] for v in entry["versions"] if v["through"] is None or v["through"] != v["from"]}
        model, givers = judge.model(s["name"]), judge.models[s["name"]][2]
        first = in_force([(time, time) for time, _ in sorted(set().union(*givers.values()))], (entry.get("start") or -FOREVER) + 1, -FOREVER)
        judge.hold("divided", all(set(v["divided_at"].values()) <= {v["from"]} for v in entry["versions"]), f"{s['name']} has {entry['versions']}")
        for kind, _, data in s["events"]:
            if kind == "answer" and (row := tuple(data["row"].values())) in model:
                judge.hold("version", (max(first, begins.get(data.get("version"), FOREVER)), data.get("catch_up", False)) in givers[row],
                           lambda: f"{s['name']}: {row} is of the versions {givers[row]}, and has version {data.get('version')} of {begins}: {data}")


def questions(judge):
    for q in judge.r["questions"]:
        model, owed, _ = spliced(judge, [(-FOREVER, q["program"])], q["tables"], start=q["start"])
        where = f"asking {q['program']} from {q['start']} through {q['through']} at {q['node']}"
        answers = [line for line in q["lines"] if "row" in line]
        rows, shape = [tuple(line["row"].values()) for line in answers], q["program"].split(".")[0]
        judge.hold("ask", len(rows) == len(set(rows)), f"{where}: a row came twice")
        for row, line in zip(rows, answers):
            right = row in model and min(map(final_at, model[row])) <= q["through"] and line["relation"] == RELATION.get(shape, shape)
            judge.hold("ask", right, lambda: f"{where}: {row} is not an answer by then: {model.get(row)}")
            if right:
                judge.answer(f"{where}: {row}", q["got"], line, model[row], None)
        if q["lines"] and q["lines"][-1].get("done") is True:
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
        fits = {"derived": lambda: among(derived) or not shown and reply.get("incomplete") and derived and all(f[1] in (silent or ()) for f in derived),
                "waiting": lambda: reply["awaits"] and (silent or not surely_derived and among(undecided) and
                                                        all(closed[d] < max(f[2] for f in undecided) + day for d in reply["awaits"])),
                "refuted": lambda: all(possible(witnesses(f)) for f in known(matches)) and among(w for f in matches for w in witnesses(f)),
                "no candidate": lambda: not known(matches) and not shown}
        judge.hold("why", fits[reply["verdict"]]() and not any("signer" in f for f in reply["facts"]),
                   lambda: f"why {row} at {e['node']} got { {k: v for k, v in reply.items() if k != 'tree'} }, closed {closed}, scans {sorted(trail)}")
