"""The programs, and what each must answer, worked out by a model from the language's definition.

A model yields (row, last, needs) for each derivation: `last` is the latest clock among the facts
that it follows from, and each need is (stream, through, depots). Where `last` is not its only positive
fact, a model that is ever replaced adds the clocks of them all, or for a tick the range of its period.
"""
import re
from collections import defaultdict
from pathlib import Path

import everyday
import family
import histories

HOME = Path(__file__).resolve().parents[2]
NORTHGATE = HOME / "examples" / "northgate"
HOUR, FOREVER, ALL = 3_600_000, 2**63 - 1, "all"
COLUMNS = {
    "scan": ("parcel", "depot", "at", "route", "status", "due", "signer"),
    "dispatch": ("parcel", "depot", "next", "at"),
    "packed": ("item", "container", "depot", "at"),
    "customs": ("parcel", "depot", "at", "action"),
}
COLUMNS["scan_late"] = COLUMNS["scan"] + ("recorded",)
OWN = {
    "volume": """.decl volume(depot: symbol, from: time, scans: number) .output volume
        volume(d, w, n) :- scan{depot: d, at: t}, w = bucket(t, 2h),
                           n = count : { scan{depot: d, at: u}, w <= u, u < w + 2h }.""",
    "totals": """.decl totals(from: time, sent: number, offsets: number) .output totals
        totals(w, n, s) :- tick(3h, w), n = count : { dispatch{at: u}, w <= u, u < w + 3h },
                           s = sum v % 1000 : { dispatch{at: v}, w <= v, v < w + 3h }.""",
    "signed": """.decl signed(parcel: symbol, depot: symbol, at: time) .output signed
        signed(p, d, t) :- scan{parcel: p, depot: d, at: t, signer: "chief"}.""",
    "stragglers": """.decl stragglers(parcel: symbol, at: time, recorded: time) .output stragglers
        stragglers(p, t, r) :- scan_late{parcel: p, at: t, recorded: r}.""",
    "unseen": """.decl skipped(parcel: symbol, next: symbol, from: time)
        skipped(p, n, w) :- dispatch{parcel: p, next: n, at: t}, w = bucket(t, 4h),
                            !{ customs{parcel: p, at: u}, t - 2h <= u, u <= t + 2h }.
        .decl unseen(next: symbol, from: time, parcels: number) .output unseen
        unseen(n, w, c) :- skipped(_, n, w), c = count : { skipped(_, n, w) }.""",
}
PROGRAMS = sorted(OWN) + [
    "cut_off", "late_per_route", "missing", "missing_unless_contained", "moved_while_held", "no_deliveries",
    "not_received", "page_once", "reached", "route_in_trouble", "worst_depot"]
FOLDER = {"missing_unless_contained": "benchmark"}
RELATION = {"page_once": "page", "missing_unless_contained": "missing"}


def stretched(program, hour=HOUR):
    """For `worst_depot.36`, that program and the length of its hour."""
    base, _, day = program.partition(".")
    return day and base in PROGRAMS and (base, hour * int(day) // 24)


def family_of(program):
    return next((module for module in (histories, everyday) if program.split(".")[0] in module.SHAPES), family)


def source(program, hour):
    """Under a wall clock an hour is shortened, so that windows close within the run."""
    if stretched(program):
        return source(*stretched(program, hour))
    text = family_of(program).source(program) if "." in program else OWN.get(program) or (NORTHGATE / FOLDER.get(program, "programs") / f"{program}.dl").read_text()
    if hour == HOUR:
        return text
    return re.sub(r"\b(\d+)([hd])\b", lambda m: f"{int(m[1]) * hour * (24 if m[2] == 'd' else 1)}ms", text)


def clock(stream, fact):
    return fact[-1] if stream.endswith("_late") else fact[COLUMNS[stream].index("at")]


def statics(depots):
    return {"region": [(d, ("north", "south")[i % 2]) for i, d in enumerate(depots)],
            "route_stop": [("R0", depots[0]), ("R1", depots[0]), ("R1", depots[1])] + [("R2", d) for d in depots]}


def group(pairs, kind=list):
    groups = defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return defaultdict(kind, {key: kind(values) for key, values in groups.items()})


def closure(edges):
    """For {(a, b): clock}, the earliest clock by which each path is complete."""
    best, changed = dict(edges), True
    while changed:
        changed = False
        for (a, b), t in list(best.items()):
            for (c, d), u in edges.items():
                if b == c and max(t, u) < best.get((a, d), FOREVER):
                    best[a, d], changed = max(t, u), True
    return best


class Model:
    def __init__(self, facts, depots, hour, since, horizon, first_tick=None, static=None):
        """With `since` None, no fact is hidden."""
        self.f = {s: [x for x in facts.get(s, ()) if since is None or clock(s, x) >= since] for s in COLUMNS}
        self.first_tick = since if first_tick is None else first_tick
        self.static, self.h, self.since, self.horizon = static or statics(depots), hour, since, horizon
        self.named = depots

    def answers(self, program):
        return group((row, (last, needs)) for row, last, needs, _ in self.derivations(program))

    def derivations(self, program):
        if stretched(program):
            base, hour = stretched(program, self.h)
            return Model(self.f, self.named, hour, self.since, self.horizon, self.first_tick, self.static).derivations(base)
        ways = family_of(program).derivations(self, program, closure) if "." in program else getattr(self, program)()
        return [(row, last, needs, clocks[0] if clocks else [last]) for row, last, needs, *clocks in ways]

    def ticks(self, period):
        return range(-(-self.first_tick // period) * period, self.horizon + 1, period)

    def lost(self):
        seen = group((x[0], x[2]) for x in self.f["scan"])
        return [(p, d, t) for p, d, t, _, status, _, _ in self.f["scan"]
                if status != "delivered" and not any(t < u <= t + 24 * self.h for u in seen[p])]

    def missing(self):
        for p, d, t in self.lost():
            yield (p, d, t), t, [("scan", t + 24 * self.h, ALL)]

    def missing_unless_contained(self):
        seen = group((x[0], x[2]) for x in self.f["scan"])
        into = group((i, (c, t)) for i, c, _, t in self.f["packed"])
        for p, _, t in self.lost():
            end = t + 24 * self.h
            todo = [(c, f, f) for c, f in into[p] if t <= f]
            inside = set(todo)
            while todo:
                c, f, linked = todo.pop()
                more = {(o, f, u) for o, u in into[c] if linked <= u <= f + 6 * self.h} - inside
                inside |= more
                todo += more
            if not any(linked < u <= end for c, _, linked in inside for u in seen[c]):
                yield (p, t), t, [("scan", end, ALL), ("packed", end - 1, ALL)]

    def worst_depot(self):
        hours = group((t - t % self.h, (d, p)) for p, d, t in self.lost())
        times = group(((t - t % self.h, d), t) for _, d, t in self.lost())
        for w, pairs in hours.items():
            losses = group(pairs, set)
            most = max(map(len, losses.values()))
            for d, parcels in losses.items():
                if len(parcels) == most:
                    yield (w, d, most), w, [("scan", w + 25 * self.h - 1, ALL)], times[w, d]

    def cut_off(self):
        day = 24 * self.h
        edges = group(((t - t % day, (a, b)) for _, a, b, t in self.f["dispatch"]), set)
        for w in self.ticks(day):
            paths = closure(dict.fromkeys(edges[w], 0))
            for d, _ in self.static["region"]:
                if d != "d000" and ("d000", d) not in paths:
                    yield (w, d), w, [("dispatch", w + day - 1, ALL)], range(w, w + day)

    def late_per_route(self):
        stops = group(self.static["route_stop"])
        late = group((((r, t - t % self.h), (p, t)) for p, d, t, r, _, due, _ in self.f["scan"]
                      if t > due and d in stops[r]), set)
        for (r, w), scans in late.items():
            yield (r, w, len(group(scans))), w, [("scan", w + self.h - 1, stops[r])], [t for _, t in scans]

    def route_in_trouble(self):
        late = group(((r, t - t % self.h), (p, t)) for p, _, t, r, _, due, _ in self.f["scan"] if t > due)
        for row, scans in late.items():
            firsts = sorted(min(times) for times in group(scans).values())
            if len(firsts) >= 20:
                yield row, firsts[19], []

    def moved_while_held(self):
        acts = group(((p, action), t) for p, _, t, action in self.f["customs"])
        for p, d, t, _, status, _, _ in self.f["scan"]:
            if status == "depart" and any(a < t and not any(a < b < t for b in acts[p, "release"])
                                          for a in acts[p, "hold"]):
                yield (p, d, t), t, [("customs", t - 1, ALL)]

    def no_deliveries(self):
        busy = {(x[1], x[2] - x[2] % self.h) for x in self.f["scan"] if x[4] == "delivered"}
        for region, depots in group((r, d) for d, r in self.static["region"]).items():
            for w in self.ticks(self.h):
                if not any((d, w) in busy for d in depots):
                    yield (region, w), w, [("scan", w + self.h - 1, depots)], range(w, w + self.h)

    def not_received(self):
        seen = group((x[:2], x[2]) for x in self.f["scan"])
        for p, _, n, t in self.f["dispatch"]:
            if not any(t < u <= t + 12 * self.h for u in seen[p, n]):
                yield (p, n, t), t, [("scan", t + 12 * self.h, [n])]

    def page_once(self):
        for d, times in group(((x[1], x[2]) for x in self.f["scan"] if x[2] > x[5]), set).items():
            last = None
            for t in sorted(times):
                if last is None or last < t - self.h:
                    last = t
                    yield (d, t), t, [("scan", t - 1, [d])]

    def reached(self):
        for p, hops in group((p, ((a, b), t)) for p, a, b, t in self.f["dispatch"]).items():
            for (a, b), t in closure({edge: min(times) for edge, times in group(hops).items()}).items():
                yield (p, a, b), t, []

    def volume(self):
        span = 2 * self.h
        for (d, w), scans in group(((x[1], x[2] - x[2] % span), x) for x in self.f["scan"]).items():
            yield (d, w, len(scans)), w, [("scan", w + span - 1, [d])], [x[2] for x in scans]

    def totals(self):
        span = 3 * self.h
        times = group((x[3] - x[3] % span, x[3]) for x in self.f["dispatch"])
        for w in self.ticks(span):
            yield (w, len(times[w]), sum(t % 1000 for t in times[w])), w, [("dispatch", w + span - 1, ALL)], range(w, w + span)

    def signed(self):
        return [(x[:3], x[2], []) for x in self.f["scan"] if x[6] == "chief"]

    def stragglers(self):
        return [((x[0], x[2], x[7]), x[7], []) for x in self.f["scan_late"]]

    def unseen(self):
        h, seen = self.h, group((x[0], x[2]) for x in self.f["customs"])
        skipped = group((((n, t - t % (4 * h)), (p, t)) for p, _, n, t in self.f["dispatch"]
                         if not any(t - 2 * h <= u <= t + 2 * h for u in seen[p])), set)
        for (n, w), sent in skipped.items():
            yield (n, w, len(group(sent))), w, [("dispatch", w + 4 * h - 1, ALL), ("customs", w + 6 * h - 1, ALL)], [t for _, t in sent]
