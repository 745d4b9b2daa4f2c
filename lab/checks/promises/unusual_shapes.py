"""Programs of the kinds that have given wrong answers, each beside its model. Only the scenario `unusual` runs them."""
import bisect
from collections import defaultdict

from model import ALL, BUCKETS, STATIC, STATUSES, WINDOWS, Derivation, any_within, bucket, first_two, one_window, shape, times_by, two_windows

ALERT = "parcel: symbol, depot: symbol, at: time"


def unusual(*arguments, **options):
    return shape(*arguments, **options, is_unusual=True)


@unusual(ALERT, 'out(p, d, t) :- scan{parcel: p, depot: d, at: t, route: r, status: "$K"}, tariff(r, c), '
                "!{ scan{parcel: p, at: u}, t < u, u <= t + 8 * c }.", ("arrive", "out"), ("tariff",),
         longest_wait=lambda k, tables: 8 * max(cents for _, cents in tables["tariff"]))
def wait_from_a_table(given, k):
    """A new table can shorten the wait (W3)."""
    tariff, times = given.grouped("tariff", 0, 1), times_by(given.scan, lambda s: s.parcel)
    for s in given.scan:
        for through in [s.at + 8 * cents for cents in tariff[s.route]] if s.status == k else ():
            if not any_within(times[s.parcel], s.at, through):
                yield Derivation((s.parcel, s.depot, s.at), through, (("scan", through, ALL),), [s.at])


@unusual(ALERT, 'out(p, d, t) :- scan{parcel: p, depot: d, at: t, status: "out"}, scan{parcel: p, at: u}, t < u, u <= t + $K.', WINDOWS, longest_wait=one_window)
def followed(given, k):
    """It never waits, and yet a row can follow from a fact after a replacement (W3)."""
    times = times_by(given.scan, lambda s: s.parcel)
    for s in given.scan:
        for later in times[s.parcel] if s.status == "out" else ():
            if s.at < later <= s.at + k:
                yield Derivation((s.parcel, s.depot, s.at), later, (), [s.at, later])


@unusual(ALERT, 'out(p, d, t) :- scan{parcel: p, depot: d, at: t, status: "out"}, '
                '!{ region(e, "west"), scan{parcel: p, depot: e, at: u}, t < u, u <= t + $K }.', WINDOWS, ("region",), 1, longest_wait=one_window)
def not_seen_in_the_west(given, k):
    """Some tables have no depot there, so that the need names none (W4)."""
    west, times = frozenset(given.grouped("region", 1, 0)["west"]), times_by(given.scan, lambda s: (s.parcel, s.depot))
    for s in given.scan:
        if s.status == "out" and not any(any_within(times[s.parcel, depot], s.at, s.at + k) for depot in west):
            yield Derivation((s.parcel, s.depot, s.at), *((s.at + k, (("scan", s.at + k, west),)) if west else (s.at, ())), [s.at])


@unusual(ALERT, '.decl slot, duty(depot: symbol, turn: time)\nslot("d000", 1). slot("d001", 2). slot("d002", 3).\n'
                "duty(d, n) :- slot(d, n), !{ duty(_, m), n - 1 <= m, m < n }.\n.decl on(depot: symbol)\non(d) :- duty(d, _).\n"
                'out(p, d, t) :- scan{parcel: p, depot: d, at: t, status: "out"}, '
                "!{ on(e), scan{parcel: p, depot: e, at: u}, t < u, u <= t + $K }.", WINDOWS, look_back=1, longest_wait=one_window)
def not_seen_on_duty(given, k):
    """Constants that recurse through a negation say which depots are awaited (W7)."""
    on_duty, times = frozenset(("d000", "d002")), times_by(given.scan, lambda s: (s.parcel, s.depot))
    for s in given.scan:
        if s.status == "out" and not any(any_within(times[s.parcel, depot], s.at, s.at + k) for depot in on_duty):
            yield Derivation((s.parcel, s.depot, s.at), s.at + k, (("scan", s.at + k, on_duty),), [s.at])


@unusual(ALERT, '.decl hub(depot: symbol, doors: number)\nhub("d000", 12). hub("d002", 40).\n'
                'out(p, d, t) :- scan{parcel: p, depot: d, at: t, status: "out"}, '
                "!{ hub(e, _), scan{parcel: p, depot: e, at: u}, t < u, u <= t + $K }.", WINDOWS, look_back=1, longest_wait=one_window)
def not_seen_at_a_hub(given, k):
    """The same depots, from a relation with a column that the rule leaves open."""
    return not_seen_on_duty(given, k)


@unusual("parcel: symbol, at: time, lane: number",
         ".decl left, quiet(parcel: symbol, at: time, lane: number)\n"
         'left(p, t, n) :- scan{parcel: p, at: t, route: r, status: "depart"}, n = to_number(substr(r, 1, 1)).\n'
         "quiet(p, t, n) :- left(p, t, n), !{ scan{parcel: p, at: u, status: \"arrive\"}, t < u, u <= t + $K },\n"
         '  !{ scan{parcel: p, at: u, status: "out"}, t < u, u <= max(t + $K, t + 2 * $K / n) }.\n'
         "out(p, t, n) :- left(p, t, n), !quiet(p, t, n).", BUCKETS, longest_wait=two_windows)
def wait_with_no_value(given, k):
    """For R0 the second window has no end, which must not hide the wait of the first."""
    times = times_by(given.scan, lambda s: (s.parcel, s.status))
    for s in given.scan:
        lane = int(s.route[1])
        through = s.at + max(k, 2 * k // lane if lane else k)
        if s.status == "depart" and (any_within(times[s.parcel, "arrive"], s.at, s.at + k) or lane and any_within(times[s.parcel, "out"], s.at, through)):
            yield Derivation((s.parcel, s.at, lane), through, (("scan", through, ALL),), [s.at])


@unusual("parcel: symbol", 'out(p) :- scan{parcel: p, status: "$K"}.\n'
                           "out(p) :- dispatch{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 3s }.", STATUSES, longest_wait=lambda k, tables: 3000)
def two_rules(given, k):
    """A row can stream by one rule and wait by the other, on either side of a start (W1)."""
    times = times_by(given.scan, lambda s: s.parcel)
    yield from (Derivation((s.parcel,), s.at, (), [s.at]) for s in given.scan if s.status == k)
    for d in given.dispatch:
        if not any_within(times[d.parcel], d.at, d.at + 3000):
            yield Derivation((d.parcel,), d.at + 3000, (("scan", d.at + 3000, ALL),), [d.at])


@unusual("route: symbol, cents: number", ".output tariff // $K", (0, 1), ("tariff",), 0)
def table_itself(given, k):
    """The static relation is the output (W6)."""
    return (Derivation(row, STATIC, (), []) for row in given.tables["tariff"])


@unusual("parcel: symbol, since: time, next: time",
         'out(p, t, m) :- scan{parcel: p, at: t, status: "$K"}, m = min u : { scan{parcel: p, at: u}, u > t }.', STATUSES)
def next_scan(given, k):
    """The next scan is a positive fact, at any distance, so a derivation goes by that alone."""
    times = times_by(given.scan, lambda s: s.parcel)
    for s in given.scan:
        for least in times[s.parcel][bisect.bisect_right(times[s.parcel], s.at):][:1] if s.status == k else ():
            yield Derivation((s.parcel, s.at, least), least, (("scan", least - 1, ALL),), [least])


@unusual("depot: symbol, window: time, parcels: number",
         ".decl on(parcel: symbol, depot: symbol, window: time)\n"
         "on(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = hop(t, $Kms, 1s).\n"
         "out(d, w, n) :- on(_, d, w), n = count : { on(_, d, w) }.", BUCKETS, longest_wait=one_window, key=first_two)
def sliding_count(given, k):
    scans = defaultdict(set)
    for s in given.scan:
        for window in range(bucket(s.at, 1000), s.at - k, -1000):
            scans[s.depot, window].add(s)
    for (d, w), found in scans.items():
        yield Derivation((d, w, len({s.parcel for s in found})), w + k - 1, (("scan", w + k - 1, frozenset([d])),), [s.at for s in found])
