"""Programs whose answers rest on a parcel's or a container's past, or on one depot's alone, with what each must answer.

Names are spelled as in family.py. In `carried` and `aboard` the number is an era of 20 hours, which chooses the containers.
"""
from collections import defaultdict

ALL = "all"
OF_A_PARCEL = [f"handled.{h}.{least}" for h in (4, 12, 36) for least in (3, 4)] + [
    f"{shape}.{h}.any" for shape in ("legs", "hauled") for h in (12, 24, 36)] + [
    "skipped.0.delivered", "skipped.0.arrive", "reached", "moved_while_held"]
OF_A_DEPOT = [f"{shape}.{h}.any" for shape in ("rescanned", "crowded") for h in (2, 12)] + [
    "lost.12.any.here", "lost.24.R1.here", "fresh.12.any.here", "piled.3.R0"]
# These wait for no fixed time: until some hours after the parcel is due, or for a span that a static relation gives its route.
OPEN_ENDED = [f"{shape}.{h}.{a}" for shape, bounds in (("overdue", (0, 12)), ("patient", (4, 12))) for h in bounds for a in ("any", "R1")]
SHAPES = ("underway", "overdue", "patient", "handled", "legs", "hauled", "skipped", "nested", "carried", "aboard", "rescanned", "crowded")


def containers(era):
    return [f"C{era}-{number}" for number in range(6)]


def source(name):
    shape, h, a = name.split(".")
    legs = f"""legs(p, d, e, t, t) :- dispatch{{parcel: p, depot: d, next: e, at: t}}.
        legs(p, d, e, f, u) :- legs(p, d, c, f, t), dispatch{{parcel: p, depot: c, next: e, at: u}}, t < u, u <= f + {h}h."""
    leg_columns = "p: symbol, d: symbol, e: symbol, f: time, u: time"
    each = lambda rule: "\n".join(rule.replace("$", f'"{container}"') for container in containers(h))
    route = "" if a == "any" else f', r = "{a}"'
    columns, rules = {
        "overdue": ("p: symbol, d: symbol, t: time", f"""overdue(p, d, t) :-
            scan{{parcel: p, depot: d, at: t, route: r, status: s, due: x}}, s != "delivered", t < x{route},
            !{{ scan{{parcel: p, at: u}}, t < u, u <= x{f" + {h}h" if int(h) else ""} }}."""),
        "patient": ("p: symbol, d: symbol, t: time", f""".decl patience(r: symbol, span: time)
            patience(r, n * {h}h) :- route_stop(r, _), n = count : {{ route_stop(r, _) }}.
            patient(p, d, t) :- scan{{parcel: p, depot: d, at: t, route: r, status: s}}, s != "delivered"{route}, patience(r, l),
            !{{ scan{{parcel: p, at: u}}, t < u, u <= t + l }}."""),
        "handled": ("p: symbol, w: time", f""".decl seen(p: symbol, t: time, w: time)
            seen(p, t, w) :- scan{{parcel: p, at: t}}, w = bucket(t, {h}h).
            handled(p, w) :- seen(p, _, w), count : {{ seen(p, _, w) }} >= {a}."""),
        "legs": (leg_columns, legs),
        "hauled": ("d: symbol, e: symbol, w: time", f""".decl legs({leg_columns})\n{legs}
            hauled(d, e, w) :- legs(_, d, e, f, u), f < u, w = bucket(u, 6h)."""),
        "skipped": ("p: symbol, s: symbol, t: time", f""".state latest(p: symbol, s: symbol)
            +latest(p, s) @ t :- scan{{parcel: p, at: t, status: s}}, s != "delivered".
            -latest(p, s) @ t :- scan{{parcel: p, at: t, status: z}}, latest(p, s) @ t, s != z.
            skipped(p, s, t) :- scan{{parcel: p, at: t, status: "{a}"}}, latest(p, s) @ t, s != "out"."""),
        "underway": ("p: symbol, n: symbol, t: time", f""".state sent(p: symbol, n: symbol)
            +sent(p, n) @ t :- dispatch{{parcel: p, next: n, at: t}}, n != "{a}".
            -sent(p, n) @ t :- customs{{parcel: p, depot: n, at: t}}.
            underway(p, n, t) :- customs{{parcel: p, at: t}}, sent(p, n) @ t."""),
        "nested": ("i: symbol, c: symbol", """nested(i, c) :- packed{item: i, container: c}.
            nested(i, o) :- nested(i, c), packed{item: c, container: o}."""),
        "carried": ("c: symbol, d: symbol, t: time", f""".decl around(c: symbol)
            {each("around(c) :- packed{item: $, container: c}.")}
            around(o) :- around(c), packed{{item: c, container: o}}.
            carried(c, d, t) :- around(c), scan{{parcel: c, depot: d, at: t}}."""),
        "aboard": ("i: symbol", f"""{each("aboard(i) :- packed{item: i, container: $}.")}
            aboard(i) :- aboard(c), packed{{item: i, container: c}}."""),
        "rescanned": ("p: symbol, d: symbol, t: time, u: time", f"""rescanned(p, d, t, u) :-
            scan{{parcel: p, depot: d, at: t}}, scan{{parcel: p, depot: d, at: u}}, t < u, u <= t + {h}h."""),
        "crowded": ("d: symbol, w: time, n: number", f""".decl seen(p: symbol, d: symbol, w: time)
            seen(p, d, w) :- scan{{parcel: p, depot: d, at: t}}, w = bucket(t, {h}h).
            crowded(d, w, n) :- seen(_, d, w), n = count : {{ seen(_, d, w) }}."""),
    }[shape]
    return f".decl {shape}({columns}) .output {shape}\n{rules}"


def grouped(facts, key):
    groups = defaultdict(list)
    for fact in facts:
        groups[key(fact)].append(fact)
    return groups


def legs_of(dispatches, span):
    """Each with the clocks of its hops."""
    for p, hops in grouped(dispatches, lambda x: x[0]).items():
        found = set()
        for _, c, e, u in sorted(hops, key=lambda hop: hop[3]):
            found |= {(c, e, u, u, (u,))} | {(d, e, f, u, (*clocks, u)) for d, end, f, t, clocks in found if end == c and t < u <= f + span}
        yield from ((p, *leg) for leg in found)


def nestings(packings, closure):
    """{(item, container): the earliest clock by which the path is complete}. No path leaves its container's era."""
    paths = {}
    for facts in grouped(packings, lambda x: x[1].split("-")[0]).values():
        paths.update(closure({x[:2]: x[3] for x in sorted(facts, key=lambda x: -x[3])}))
    return paths


def derivations(model, name, closure):
    """(row, last, needs), as in model.py."""
    shape, h, a = name.split(".")
    span, scans = int(h) * model.h, model.f["scan"]
    if shape in ("overdue", "patient"):
        seen, stops = grouped(scans, lambda x: x[0]), grouped(model.static["route_stop"], lambda x: x[0])
        for p, d, t, route, status, due, _ in scans:
            deadline = due + span if shape == "overdue" else t + span * len(stops[route])
            waits = status != "delivered" and a in ("any", route) and (shape == "patient" or t < due)
            if waits and not any(t < x[2] <= deadline for x in seen[p]):
                yield (p, d, t), t, [("scan", deadline, ALL)]
    elif shape == "handled":
        for row, facts in grouped(scans, lambda x: (x[0], x[2] - x[2] % span)).items():
            if len(times := sorted({x[2] for x in facts})) >= int(a):
                yield from ((row, t, [], times[:times.index(t) + 1]) for t in times[int(a) - 1:])  # Each later scan derives the row again.
    elif shape == "legs":
        yield from ((leg[:5], leg[4], [], leg[5]) for leg in legs_of(model.f["dispatch"], span))
    elif shape == "hauled":
        yield from (((d, e, u - u % (6 * model.h)), u, [], clocks) for _, d, e, f, u, clocks in legs_of(model.f["dispatch"], span) if f < u)
    elif shape == "skipped":
        for p, facts in grouped(scans, lambda x: x[0]).items():
            for t in {x[2] for x in facts if x[4] == a}:
                before = [(x[2], x[4]) for x in facts if x[2] < t]
                for inserted, s in before:
                    if s not in ("delivered", "out") and not any(inserted < u and z != s for u, z in before):
                        yield (p, s, t), t, [("scan", t - 1, ALL)]
    elif shape == "underway":
        sent, checked = grouped(model.f["dispatch"], lambda x: x[0]), grouped(model.f["customs"], lambda x: x[0])
        for p, _, t, _ in model.f["customs"]:
            for _, _, n, inserted in sent[p]:
                if n != a and inserted < t and not any(x[1] == n and inserted < x[2] < t for x in checked[p]):
                    yield (p, n, t), t, [("dispatch", t - 1, ALL), ("customs", t - 1, [n])]
    elif shape == "nested":
        yield from ((row, t, []) for row, t in nestings(model.f["packed"], closure).items())
    elif shape == "carried":
        seen = grouped(scans, lambda x: x[0])
        for (i, c), t in nestings([x for x in model.f["packed"] if x[1].startswith(f"C{h}-")], closure).items():
            if i in containers(h):
                yield from ((x[:3], max(t, x[2]), []) for x in seen[c])
    elif shape == "aboard":
        paths = nestings([x for x in model.f["packed"] if x[1].startswith(f"C{h}-")], closure)
        yield from (((i,), t, []) for (i, c), t in paths.items() if c in containers(h))
    elif shape == "rescanned":
        for (p, d), facts in grouped(scans, lambda x: x[:2]).items():
            yield from (((p, d, x[2], y[2]), y[2], [], [x[2], y[2]]) for x in facts for y in facts if x[2] < y[2] <= x[2] + span)
    elif shape == "crowded":
        for (d, w), facts in grouped(scans, lambda x: (x[1], x[2] - x[2] % span)).items():
            yield (d, w, len({x[0] for x in facts})), w, [("scan", w + span - 1, [d])], [x[2] for x in facts]
