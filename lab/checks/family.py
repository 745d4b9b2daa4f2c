"""Programs that differ only in a constant or a bound, and so may share work, with what each must answer.

A name spells the program: `lost.24.R1.here` is the shape `lost`, with a bound of 24 hours, for scans on
route R1, and where only a scan at the same depot counts as a sighting. The shape is also the output's name.
`worst_depot.36` is that program of model.py with all of its durations stretched by 36/24.
"""
from collections import defaultdict

ALL = "all"
NARROWINGS = ("any", "R0", "R1", "notR2", "d000", "d001", "north", "chief", "overdue")
BOUNDS = (12, 24, 36)
SHAPES = {
    "lost": [f"lost.{h}.{a}.{b}" for h in BOUNDS for a in NARROWINGS for b in ("any", "any", "any", "R1", "d001", "here", "north", "strict")],
    "fresh": [f"fresh.{h}.{a}.{b}" for h in BOUNDS for a in NARROWINGS for b in ("any", "any", "R1", "here", "around")],
    "sent": [f"sent.{h}.{a}" for h in BOUNDS for a in ("R0", "R1", "chief")],
    "chain": [f"chain.{h}.{a}" for h in BOUNDS for a in ("d000", "d001")],
    "stretched": [f"{program}.{h}" for h in BOUNDS for program in (
        "missing_unless_contained", "missing_unless_contained", "worst_depot", "late_per_route", "cut_off", "unseen", "totals")],
    "busy": [f"busy.{h}.{a}" for h in (1, 2, 12) for a in NARROWINGS],
    "piled": [f"piled.{h}.{a}" for h in (1, 3) for a in ("any", "R0", "R1")],
    "paged": [f"paged.{h}.{a}" for h in (1, 2, 12) for a in NARROWINGS],
    "unmet": [f"unmet.{h}.{a}" for h in BOUNDS for a in ("any", "R0", "notR2")],
    "picked": [f"picked.0.{a}" for a in NARROWINGS[1:]],
    "trail": [f"trail.0.{a}" for a in ("d000", "d001", "nowhere")],
}
STANDING = [f"lost.{h}.{pair}" for h in BOUNDS for pair in ("any.any", "R1.any", "d001.any", "any.R1", "any.here", "R0.north")] + [
    "lost.24.any.strict", "lost.24.chief.d001", "busy.1.any", "busy.2.any", "busy.2.R1", "busy.12.north", "busy.1.d000",
    "piled.1.any", "piled.3.R0", "paged.1.any", "paged.2.any", "paged.2.R1", "unmet.12.any", "unmet.36.R0",
    "picked.0.R0", "trail.0.d000", "trail.0.nowhere", "fresh.12.any.any", "fresh.36.R0.any", "sent.12.chief", "sent.24.chief",
    "chain.12.d000", "chain.24.d000", "missing_unless_contained.12", "missing_unless_contained.36"]


# `routed` counts the distinct parcels of each route in a window. `detailed` reads columns that no `lost` does.
WIDER = [f"detailed.{h}.{a}" for h in (12, 24, 48) for a in ("any", "north")]
BY_ROUTE = [f"routed.{h}.{a}" for h in (1, 2, 12) for a in ("any", "north", "overdue")]


def draw(random):
    return random.choice(SHAPES[random.choice(["lost"] * 6 + ["fresh"] * 4 + list(SHAPES))])


def scan(narrowing, p, d, t, more=""):
    """A scan atom with its conditions, of which some are constants and some comparisons."""
    columns, conditions = {
        "R0": (', route: "R0"', ""), "R1": (f", route: r{t}", f', r{t} = "R1"'), "notR2": (f", route: r{t}", f', r{t} != "R2"'),
        "d000": ("", f', {d} = "d000"'), "d001": ("", f', {d} = "d001"'), "north": ("", f', region({d}, "north")'),
        "chief": (', signer: "chief"', ""), "overdue": (f", due: x{t}", f", x{t} < {t}")}.get(narrowing, ("", ""))
    return f"scan{{parcel: {p}, depot: {d}, at: {t}{columns}{more}}}{conditions}"


def source(name):
    shape, h, a, b = (name.split(".") + ["any"])[:4]
    route = "" if a == "any" else f', route: "{a}"'
    columns, rules = {
        "lost": ("p: symbol, d: symbol, t: time", f"""lost(p, d, t) :- {scan(a, "p", "d", "t", ", status: s")}, s != "delivered",
            !{{ {scan(b, "p", "d" if b == "here" else "e", "u")}, t < u, u {"<" if b == "strict" else "<="} t + {h}h }}."""),
        "fresh": ("p: symbol, d: symbol, t: time", f"""fresh(p, d, t) :- {scan(a, "p", "d", "t")},
            !{{ {scan(b, "p", "d" if b == "here" else "e", "u")}, t - {h}h <= u, {f"u != t, u <= t + {h}h" if b == "around" else "u < t"} }}."""),
        "sent": ("p: symbol, t: time, u: time", f"""sent(p, t, u) :- {scan(a, "p", "d", "t")}, dispatch{{parcel: p, at: u}}, t < u, u <= t + {h}h."""),
        "chain": ("p: symbol, s: time, t: time", f"""chain(p, t, t) :- dispatch{{parcel: p, depot: "{a}", at: t}}.
            chain(p, s, u) :- chain(p, s, t), dispatch{{parcel: p, at: u}}, t < u, u <= t + {h}h."""),
        "busy": ("w: time, n: number", f""".decl seen(p: symbol, w: time)
            seen(p, w) :- {scan(a, "p", "d", "t")}, w = bucket(t, {h}h).
            busy(w, n) :- seen(_, w), n = count : {{ seen(_, w) }}."""),
        "routed": ("r: symbol, w: time, n: number", f""".decl seen(p: symbol, r: symbol, w: time)
            seen(p, r, w) :- {scan(a, "p", "d", "t", ", route: r")}, w = bucket(t, {h}h).
            routed(r, w, n) :- seen(_, r, w), n = count : {{ seen(_, r, w) }}."""),
        "detailed": ("p: symbol, r: symbol, s: symbol, x: time, t: time", f"""detailed(p, r, s, x, t) :-
            {scan(a, "p", "d", "t", ", route: r, status: s, due: x")}, !{{ scan{{parcel: p, route: r, at: u}}, t < u, u <= t + {h}h }}."""),
        "piled": ("d: symbol, w: time, n: number", f"""piled(d, w, n) :- scan{{depot: d, at: t}}, w = bucket(t, {h}h),
            n = count : {{ scan{{depot: d, at: u{route}}}, w <= u, u < w + {h}h }}."""),
        "paged": ("d: symbol, t: time", f"""paged(d, t) :- {scan(a, "_", "d", "t")}, !{{ paged(d, u), t - {h}h <= u, u < t }}."""),
        "unmet": ("p: symbol, n: symbol, t: time", f"""unmet(p, n, t) :- dispatch{{parcel: p, next: n, at: t}},
            !{{ {scan(a, "p", "n", "u")}, t < u, u <= t + {h}h }}."""),
        "picked": ("p: symbol, d: symbol, t: time", f"""picked(p, d, t) :- {scan(a, "p", "d", "t")}."""),
        "trail": ("p: symbol, a: symbol, b: symbol", f"""trail(p, a, b) :- dispatch{{parcel: p, depot: a, next: b}}, b != "{a}".
            trail(p, a, c) :- trail(p, a, b), dispatch{{parcel: p, depot: b, next: c}}, c != "{a}"."""),
        "runaway": ("x: number", """.decl n(x: number) n(0) :- dispatch{next: "d000"}. n(x + 1) :- n(x). runaway(x) :- n(x), x % 7 = 9."""),
    }[shape]
    return f".decl {shape}({columns}) .output {shape}\n{rules}"


def derivations(model, name, closure):
    """(row, last, needs), as in model.py."""
    shape, h, a, b = (name.split(".") + ["any"])[:4]
    span, north = int(h) * model.h, [d for d, region in model.static["region"] if region == "north"]
    depots = lambda narrowing: {"d000": ["d000"], "d001": ["d001"], "north": north}.get(narrowing, ALL)

    def scans(narrowing):
        keeps = {"R0": lambda x: x[3] == "R0", "R1": lambda x: x[3] == "R1", "notR2": lambda x: x[3] != "R2",
                 "chief": lambda x: x[6] == "chief", "overdue": lambda x: x[5] < x[2]}.get(narrowing, lambda x: True)
        places = depots(narrowing)
        return [x for x in model.f["scan"] if keeps(x) and (places == ALL or x[1] in places)]

    def grouped(facts, key):
        groups = defaultdict(list)
        for fact in facts:
            groups[key(fact)].append(fact)
        return groups

    if shape == "lost":
        seen, reach = grouped(scans(b), lambda x: x[0]), span - (b == "strict")
        for p, d, t, _, status, _, _ in scans(a):
            if status != "delivered" and not any(t < x[2] <= t + reach and (b != "here" or x[1] == d) for x in seen[p]):
                yield (p, d, t), t, [("scan", t + reach, [d] if b == "here" else depots(b))]
    elif shape == "fresh":  # It looks back, so a scan from before its `since` that a sibling holds would hide an answer.
        seen, reach = grouped(scans(b), lambda x: x[0]), span if b == "around" else -1
        for p, d, t, *_ in scans(a):
            if not any(t - span <= x[2] <= t + reach and x[2] != t and (b != "here" or x[1] == d) for x in seen[p]):
                yield (p, d, t), t, [("scan", t + reach, [d] if b == "here" else ALL)]
    elif shape == "sent":
        sent = grouped(model.f["dispatch"], lambda x: x[0])
        for p, _, t, *_ in scans(a):
            yield from (((p, t, x[3]), x[3], []) for x in sent[p] if t < x[3] <= t + span)
    elif shape == "chain":
        for p, hops in grouped(model.f["dispatch"], lambda x: x[0]).items():
            for start in {x[3] for x in hops if x[1] == a}:
                last = start
                for u in sorted({x[3] for x in hops}):
                    if start <= u <= last + span:
                        last = u
                        yield (p, start, u), u, []
    elif shape == "busy":
        for w, facts in grouped(scans(a), lambda x: x[2] - x[2] % span).items():
            yield (w, len({x[0] for x in facts})), w, [("scan", w + span - 1, depots(a))]
    elif shape == "routed":
        for (r, w), facts in grouped(scans(a), lambda x: (x[3], x[2] - x[2] % span)).items():
            yield (r, w, len({x[0] for x in facts})), w, [("scan", w + span - 1, depots(a))], [x[2] for x in facts]
    elif shape == "detailed":
        seen = grouped(scans("any"), lambda x: (x[0], x[3]))
        for p, _, t, r, status, due, _ in scans(a):
            if not any(t < x[2] <= t + span for x in seen[p, r]):
                yield (p, r, status, due, t), t, [("scan", t + span, ALL)]
    elif shape == "piled":
        place = lambda x: (x[1], x[2] - x[2] % span)
        counted = grouped(scans(a), place)
        for (d, w), facts in grouped(scans("any"), place).items():
            yield (d, w, len(counted[d, w])), w, [("scan", w + span - 1, [d])], [x[2] for x in facts]
    elif shape == "paged":
        last = {}
        for t, d in sorted({(x[2], x[1]) for x in scans(a)}):
            if d not in last or last[d] < t - span:
                last[d] = t
                yield (d, t), t, [("scan", t - 1, [d])]
    elif shape == "unmet":
        seen = grouped(scans(a), lambda x: x[:2])
        for p, _, n, t in model.f["dispatch"]:
            if not any(t < x[2] <= t + span for x in seen[p, n]):
                yield (p, n, t), t, [("scan", t + span, [n])]
    elif shape == "picked":
        for x in scans(a):
            yield x[:3], x[2], []
    elif shape == "trail":
        for p, hops in grouped((x for x in model.f["dispatch"] if x[2] != a), lambda x: x[0]).items():
            first = closure({hop[1:3]: hop[3] for hop in sorted(hops, key=lambda hop: -hop[3])})
            leads = lambda x, y, t: x == y or (x, y) in first and first[x, y] <= t
            for x, y in first:  # Each later hop on the way derives the row again.
                yield from (((p, x, y), t, []) for t in sorted({t for _, b, c, t in hops if leads(x, b, t) and leads(c, y, t)}))
