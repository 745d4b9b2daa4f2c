"""Programs after docs/cookbook.md, and some that read a table or an added column, with their answers worked out by a model.

A name is a shape and its parameters, as in `daily.havana`. Derivations have the form that model.py describes.
"""
import bisect
from collections import defaultdict
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

HOUR, ALL = 3_600_000, "all"
ZONES = {"london": "Europe/London", "havana": "America/Havana", "kathmandu": "Asia/Kathmandu", "auckland": "Pacific/Auckland"}
SHAPES = {
    "daily": """(day: symbol, route: symbol, scans: number)
        daily(format_time(w, "%F %H:%M", "$Z"), r, n) :- scan{route: r, at: t}, w = start_of(t, "day", "$Z"),
            n = count : { scan{route: r, at: u}, start_of(u, "day", "$Z") = w }.""",
    "weekly": """(week: number, depot: symbol, parcels: number)
        weekly(part_of(w, "week", "$Z"), d, n) :- scan{depot: d, at: t}, w = start_of(t, "week", "$Z"),
            n = count distinct p : { scan{parcel: p, depot: d, at: u}, start_of(u, "week", "$Z") = w }.""",
    "monthly": """(last: time, parcels: number)
        monthly(end_of(w, "month", "$Z"), n) :- dispatch{at: t}, w = start_of(t, "month", "$Z"),
            n = count distinct p : { dispatch{parcel: p, at: u}, start_of(u, "month", "$Z") = w }.""",
    "overnight": """(parcel: symbol, at: time)
        overnight(p, t) :- dispatch{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= end_of(t, "day", "$Z") }.""",
    "weekend": """(parcel: symbol, when: symbol)
        weekend(p, format_time(t, "%a %F %T %z", "$Z")) :- scan{parcel: p, status: "delivered", at: t}, part_of(t, "weekday", "$Z") >= 6.""",
    "following": """(parcel: symbol, at: time, next: time)
        following(p, t, m) :- dispatch{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, u > t + $Nh }.""",
    "ranked": """(route: symbol, from: time, value: number)
        ranked(r, w, x) :- scan{route: r, at: t}, w = bucket(t, 3h),
            x = percentile($N) u % 1000003 : { scan{route: r, at: u}, bucket(u, 3h) = w }.""",
    "punctual": """(depot: symbol, from: time, scans: number)
        punctual(d, w, n) :- scan{depot: d, at: t}, w = hop(t, $Nh, 1h),
            n = sum if(u <= due, 1, 0) : { scan{depot: d, at: u, due: due}, w <= u, u < w + $Nh }.""",
    "sessions": """(parcel: symbol, first: time, last: time)
        .decl opens, closes(parcel: symbol, at: time)
        opens(p, t) :- customs{parcel: p, at: t}, !{ customs{parcel: p, at: u}, t - $Nh <= u, u < t }.
        closes(p, t) :- customs{parcel: p, at: t}, !{ customs{parcel: p, at: u}, t < u, u <= t + $Nh }.
        sessions(p, s, e) :- closes(p, e), s = max u : { opens(p, u), u <= e }.""",
    "roamer": """(parcel: symbol)
        roamer(p) :- scan{parcel: p}, count distinct d : { scan{parcel: p, depot: d} } >= $N.""",
    "zoned": """(parcel: symbol, at: time, region: symbol)
        zoned(p, t, r) :- customs{parcel: p, depot: d, at: t}, region(d, r), t % $N = 0.""",
    "heavy": """(depot: symbol, from: time, weight: number)
        heavy(d, w, n) :- scan{depot: d, at: t}, w = bucket(t, 2h), n = sum x : { scan{depot: d, at: u, weight: x}, bucket(u, 2h) = w }.""",
    "unweighed": """(parcel: symbol, at: time)
        unweighed(p, t) :- dispatch{parcel: p, at: t}, !{ weighed{parcel: p, at: u}, t <= u, u <= t + $Nh }.""",
}


def source(program):
    shape, parameter = program.split(".")
    columns, rules = SHAPES[shape].split("\n", 1)
    return f".decl {shape}{columns} .output {shape}\n" + rules.replace("$Z", ZONES.get(parameter, "")).replace("$N", parameter)


def weight(at, weighed_after):
    """What a scanner puts into the added column. Earlier scans have its default."""
    return at % 1009 if at > weighed_after else 7


def local(t, zone):
    return datetime.fromtimestamp(t // 1000, ZoneInfo(ZONES[zone]))


def period(t, unit, zone):
    """The first and the last millisecond of the local day, week or month."""
    day = local(t, zone).replace(hour=0, minute=0, second=0, fold=0)
    first = {"day": day, "week": day - timedelta(day.weekday()), "month": day.replace(day=1)}[unit]
    after = (first + timedelta(32)).replace(day=1) if unit == "month" else first + timedelta(7 if unit == "week" else 1)
    return int(first.timestamp()) * 1000, int(after.timestamp()) * 1000 - 1


def grouped(pairs):
    groups = defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return groups


def derivations(model, program, _closure):
    shape, parameter = program.split(".")
    scans, dispatches, customs = (model.f[stream] for stream in ("scan", "dispatch", "customs"))
    n = int(parameter) if parameter.isdigit() else None
    if shape == "daily":
        for ((w, end), r), found in grouped(((period(x[2], "day", parameter), x[3]), x) for x in scans).items():
            yield (f"{local(w, parameter):%F %H:%M}", r, len(found)), w, [("scan", end, ALL)], [x[2] for x in found]
    elif shape == "weekly":
        for ((w, end), d), found in grouped(((period(x[2], "week", parameter), x[1]), x[0]) for x in scans).items():
            yield (local(w, parameter).isocalendar()[1], d, len(set(found))), w, [("scan", end, [d])]
    elif shape == "monthly":
        for (w, end), found in grouped((period(x[3], "month", parameter), x[0]) for x in dispatches).items():
            yield (end, len(set(found))), w, [("dispatch", end, ALL)]
    elif shape == "overnight":
        seen = grouped((x[0], x[2]) for x in scans)
        for p, _, _, t in dispatches:
            end = period(t, "day", parameter)[1]
            if not any(t < u <= end for u in seen[p]):
                yield (p, t), t, [("scan", end, ALL)]
    elif shape == "weekend":
        for p, _, t, _, status, _, _ in scans:
            if status == "delivered" and local(t, parameter).isoweekday() >= 6:
                yield (p, f"{local(t, parameter):%a %F %T %z}"), t, []
    elif shape == "following":
        seen = {p: sorted(times) for p, times in grouped((x[0], x[2]) for x in scans).items()}
        for p, _, _, t in dispatches:
            for m in seen.get(p, [])[bisect.bisect_right(seen.get(p, []), t + n * HOUR):][:1]:
                yield (p, t, m), m, [("scan", m - 1, ALL)]
    elif shape == "ranked":
        for (r, w), times in grouped(((x[3], x[2] - x[2] % (3 * HOUR)), x[2]) for x in scans).items():
            values = [t % 1000003 for t in times]
            yield (r, w, sorted(values)[-(-n * len(values) // 100) - 1]), w, [("scan", w + 3 * HOUR - 1, ALL)], times
    elif shape == "punctual":
        windows = grouped(((x[1], x[2] - x[2] % HOUR - k * HOUR), x[2] <= x[5]) for x in scans for k in range(n))
        for (d, w), on_time in windows.items():
            yield (d, w, sum(on_time)), w, [("scan", w + n * HOUR - 1, [d])]
    elif shape == "sessions":
        for p, times in grouped((x[0], x[2]) for x in customs).items():
            times = sorted(set(times))
            for before, t, after in zip([None] + times, times, times[1:] + [None]):
                first = t if before is None or before < t - n * HOUR else first
                if after is None or after > t + n * HOUR:
                    yield (p, first, t), t, [("customs", t + n * HOUR, ALL)]
    elif shape == "roamer":
        for p, visits in grouped((x[0], (x[1], x[2])) for x in scans).items():
            firsts = sorted(min(times) for times in grouped(visits).values())
            if len(firsts) >= n:  # Each later scan derives the row again.
                yield from (((p,), t, []) for _, t in visits if t >= firsts[n - 1])
    elif shape == "zoned":
        regions = grouped(model.static["region"])
        yield from (((p, t, r), t, []) for p, d, t, _ in customs if t % n == 0 for r in regions[d])
    elif shape == "heavy":
        for (d, w), weights in grouped(((x[1], x[2] - x[2] % (2 * HOUR)), weight(x[2], n)) for x in scans).items():
            yield (d, w, sum(weights)), w, [("scan", w + 2 * HOUR - 1, [d])]
    elif shape == "unweighed":
        seen = grouped((x[0], x[2]) for x in model.f["weighed"])
        for p, _, _, t in dispatches:
            if not any(t <= u <= t + n * HOUR for u in seen[p]):
                yield (p, t), t, [("weighed", t + n * HOUR, ALL)]
