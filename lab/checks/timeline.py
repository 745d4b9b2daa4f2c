"""Judges versions, questions and explanations. A timeline is a list of (T, value): the value is in force after T."""
from collections import defaultdict
from itertools import pairwise

from model import FOREVER, HOUR, RELATION, Model, source, statics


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


def has_a_fact_in(clocks, low, high):
    if isinstance(clocks, range):
        return max(low + 1, clocks[0]) <= min(high, clocks[-1])
    return any(low < clock <= high for clock in clocks)


def clock_for_a_table(program, time, hour):
    """Where a table divides a program's facts. The fleet does not show that for a question, nor for a table that owes nothing after a start."""
    shape, *parameters = program.split(".")
    hours = int(parameters[0]) if parameters else 24
    if period := {"late_per_route": hours * hour // 24, "no_deliveries": hours * hour // 24, "cut_off": hours * hour, "routed": hours * hour}.get(shape):
        return time - (time + 1) % period
    return time - hours * hour if shape == "lost" else time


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


def spliced(judge, rules, tables, listed=()):
    """Each version gives the derivations that have a positive fact in its stretch, and were not final when it began.

    The result has those by row, the (time, row) of each answer that must come, and for each row the times at which its versions began.
    """
    shown = {version["from"]: clock for version in listed for clock in version["divided_at"].values()}
    chain, clocks = list(periods(judge, rules, tables)), [-FOREVER]
    for (_, _, old), (start, program, new) in pairwise(chain):
        clock = shown.get(start, max(clocks[-1], clock_for_a_table(program, start, judge.r["hour"])) if reads_a_table(program) else start)
        refuting = [row for row, *way, facts in old + new if final_at(way) <= start and has_a_fact_in(facts, clock, start)]
        judge.hold("divided", clocks[-1] <= clock <= start and not refuting, f"{program} from {start} is divided at {clock}, after {clocks[-1]}: {refuting[:1]}")
        clocks.append(clock)
    ways, givers = defaultdict(list), defaultdict(set)
    for (start, _, derivations), (low, high) in zip(chain, pairwise(clocks + [FOREVER])):
        for row, last, needs, facts in derivations:
            if has_a_fact_in(facts, low, high) and final_at((last, needs)) > start:
                ways[row].append((last, needs))
                givers[row].add(start)
    return dict(ways), {(final_at(way), row) for row, found in ways.items() for way in found}, givers


def versions(judge):
    """Each answer bears the number of a version that has one of its facts."""
    for s in judge.r["subscriptions"]:
        entry = judge.r["programs"][s["name"]]
        if not entry.get("versions"):
            continue
        begins = {v["version"]: -FOREVER if v["from"] is None else v["from"] for v in entry["versions"] if v["through"] is None or v["through"] != v["from"]}
        model, givers = judge.model(s["name"]), judge.models[s["name"]][2]
        for kind, _, data in s["events"]:
            if kind == "answer" and (row := tuple(data["row"].values())) in model:
                judge.hold("version", begins.get(data.get("version")) in givers[row],
                           lambda: f"{s['name']}: {row} is of the versions from {givers[row]}, and has version {data.get('version')} of {begins}")


def questions(judge):
    for q in judge.r["questions"]:
        model, owed, _ = spliced(judge, [(-FOREVER, q["program"])], q["tables"])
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
        fits = {"derived": lambda: among(derived) or not shown and reply.get("incomplete") and derived and all(f[1] in (silent or ()) for f in derived),
                "waiting": lambda: reply["awaits"] and (silent or not surely_derived and among(undecided) and
                                                        all(closed[d] < max(f[2] for f in undecided) + day for d in reply["awaits"])),
                "refuted": lambda: all(possible(witnesses(f)) for f in known(matches)) and among(w for f in matches for w in witnesses(f)),
                "no candidate": lambda: not known(matches) and not shown}
        judge.hold("why", fits[reply["verdict"]]() and not any("signer" in f for f in reply["facts"]),
                   lambda: f"why {row} at {e['node']} got { {k: v for k, v in reply.items() if k != 'tree'} }, closed {closed}, scans {sorted(trail)}")
