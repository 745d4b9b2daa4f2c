"""A carrier's programs for the campaign of changes, each beside its candidates in plain Python. Nothing here comes from the product."""

import random
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from typing import NamedTuple

HOUR = 3_600_000
DAY = 24 * HOUR
DEPOTS = ["d000", "d001", "d002"]
SCHEMA = """
.stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, due: time)
.static cancelled(parcel: symbol)
.static promise(parcel: symbol, ordered: time, by: time)
.static patience(depot: symbol, wait: number)
.static holiday(depot: symbol, day: time)
.static region(depot: symbol, name: symbol)
"""
PICKUP = 'scan{parcel: p, depot: d, at: t, status: "pickup", due: y}'
UNMET = '!{ scan{parcel: p, status: "delivered", at: u}, t <= u, u <= %s }.'
Tables = dict[str, list[tuple]]


class Scan(NamedTuple):
    parcel: str
    depot: str
    at: int
    status: str
    due: int


class Candidate(NamedTuple):
    """Something that a version waits on until `stamp`. It has a row unless it is met."""

    subject: Hashable
    row: tuple | None
    stamp: int
    clocks: list[int]


class Facts:
    def __init__(self, scans: list[Scan], hours: int) -> None:
        self.scans, self.end = scans, hours * HOUR
        self.pickups = [scan for scan in scans if scan.status == "pickup"]
        self.of_parcel: dict[str, list[Scan]] = defaultdict(list)
        for scan in scans:
            self.of_parcel[scan.parcel].append(scan)

    def is_unmet(self, parcel: str, first: int, last: int) -> bool:
        return not any(scan.status == "delivered" and first <= scan.at <= last for scan in self.of_parcel[parcel])


class Shape(NamedTuple):
    columns: str
    rules: str  # $K is what an edit changes
    choices: tuple[int, ...]
    candidates: Callable[[Facts, Tables, int], Iterator[Candidate]]
    longest_wait: Callable[[Tables, int], int]  # after a candidate's clock, if a wait that is not its own may let it catch up
    key: Callable[[tuple], Hashable] | None = None
    is_window: bool = False  # whether $K is the length of tumbling windows

    def source(self, k: int) -> str:
        return f".decl o({self.columns})\n.output o\n{self.rules.replace('$K', f'{k}ms')}\n"


def missing(facts: Facts, _: Tables, k: int) -> Iterator[Candidate]:
    for scan in facts.scans:
        if scan.status != "delivered":
            is_seen = any(scan.at < other.at <= scan.at + k for other in facts.of_parcel[scan.parcel])
            yield Candidate(scan, None if is_seen else (scan.parcel, scan.at, scan.at + k), scan.at + k, [scan.at])


def overdue(facts: Facts, tables: Tables, k: int) -> Iterator[Candidate]:
    for scan in facts.pickups:
        if (scan.parcel,) not in tables["cancelled"]:
            yield Candidate(scan, (scan.parcel, scan.due) if facts.is_unmet(scan.parcel, scan.at, scan.due + k) else None, scan.due + k, [scan.due])


def slow(facts: Facts, tables: Tables, k: int) -> Iterator[Candidate]:
    patience = dict(tables["patience"])
    for scan in facts.pickups:
        if (scan.depot, scan.at // DAY * DAY) not in tables["holiday"]:
            deadline = scan.at + patience[scan.depot] + k
            yield Candidate(scan, (scan.parcel, scan.depot, scan.at) if facts.is_unmet(scan.parcel, scan.at, deadline) else None, deadline, [scan.at])


def promised(facts: Facts, tables: Tables, k: int) -> Iterator[Candidate]:
    for parcel, ordered, by in tables["promise"]:
        yield Candidate(parcel, (parcel, by) if facts.is_unmet(parcel, ordered, by + k) else None, by + k, [by])


def quiet(facts: Facts, tables: Tables, k: int) -> Iterator[Candidate]:
    for depot, _ in tables["region"]:
        times = [scan.at for scan in facts.pickups if scan.depot == depot]
        for tick in range(0, facts.end + 1, 2 * HOUR):
            if (depot, tick // DAY * DAY) not in tables["holiday"]:
                is_quiet = not any(tick < at <= tick + k for at in times)
                yield Candidate((depot, tick), (depot, tick) if is_quiet else None, tick + k, [tick])


def volume(facts: Facts, tables: Tables, k: int) -> Iterator[Candidate]:
    regions, groups = dict(tables["region"]), defaultdict(list)
    for scan in facts.scans:
        groups[regions[scan.depot], scan.at // k * k].append(scan)
    for (region, window), scans in groups.items():
        yield Candidate((region, window), (region, window, len({scan.parcel for scan in scans})), window + k - 1, [scan.at for scan in scans])


SHAPES = {
    "missing": Shape(
        "parcel: symbol, at: time, deadline: time",
        'o(p, t, x) :- scan{parcel: p, at: t, status: s}, s != "delivered", x = t + $K, !{ scan{parcel: p, at: u}, t < u, u <= x }.',
        (6 * HOUR, 12 * HOUR, 24 * HOUR), missing, lambda _, k: k),
    "overdue": Shape(
        "parcel: symbol, due: time", f"o(p, y) :- {PICKUP}, !cancelled(p), {UNMET % 'y + $K'}", (0, 3 * HOUR, 12 * HOUR), overdue, lambda _, k: k),
    "slow": Shape(
        "parcel: symbol, depot: symbol, at: time",
        f"o(p, d, t) :- {PICKUP}, patience(d, w), !holiday(d, bucket(t, 1d)), {UNMET % 't + w + $K'}",
        (0, 6 * HOUR), slow, lambda tables, k: max(wait for _, wait in tables["patience"]) + k),
    "promised": Shape(
        "parcel: symbol, by: time", f"o(p, x) :- promise(p, t, x), {UNMET % 'x + $K'}", (0, 3 * HOUR, 12 * HOUR), promised, lambda _, k: k),
    "quiet": Shape(
        "depot: symbol, tick: time",
        'o(d, w) :- region(d, _), tick(2h, w), !holiday(d, bucket(w, 1d)), !{ scan{depot: d, status: "pickup", at: u}, w < u, u <= w + $K }.',
        (HOUR // 4, HOUR // 2, HOUR), quiet, lambda _, k: DAY),
    "volume": Shape(
        "region: symbol, window: time, parcels: number",
        ".decl on(parcel: symbol, region: symbol, window: time)\n"
        "on(p, g, w) :- scan{parcel: p, depot: d, at: t}, region(d, g), w = bucket(t, $K).\n"
        "o(g, w, n) :- on(_, g, w), n = count : { on(_, g, w) }.",
        (3 * HOUR, 6 * HOUR, 12 * HOUR), volume, lambda _, k: k, lambda row: row[:2], is_window=True),
}  # fmt: skip


def journeys(dice: random.Random, parcels: int, hours: int) -> list[Scan]:
    scans = []
    for number in range(parcels):
        at = dice.randrange(HOUR, hours * HOUR)
        due = at + dice.randrange(10 * HOUR, 40 * HOUR)
        for status in ["pickup", "arrive", "delivered"][: dice.choice((1, 2, 3, 3))]:
            scans.append(Scan(f"NG{number:08}", dice.choice(DEPOTS), at, status, due))
            at += dice.randrange(HOUR, 20 * HOUR)
    return [scan for scan in scans if scan.at <= hours * HOUR]


def founding_tables(dice: random.Random, facts: Facts) -> Tables:
    return {
        "cancelled": [("none",)],
        "promise": [(scan.parcel, scan.at, scan.due) for scan in facts.pickups if dice.random() < 0.7],
        "patience": [(depot, dice.choice((12, 24, 36)) * HOUR) for depot in DEPOTS],
        "holiday": [("d000", 0)],
        "region": list(zip(DEPOTS, ("north", "north", "south"))),
    }


def upload(dice: random.Random, name: str, rows: list[tuple], facts: Facts, now: int) -> list[tuple]:
    """Orders are cancelled, put off and brought forward, and holidays announced. Lists drop what has been past for a day."""
    if name == "cancelled":
        listed = [scan for scan in facts.pickups if scan.due > now - DAY and ((scan.parcel,) in rows or (scan.due > now and dice.random() < 0.1))]
        return [("none",), *((scan.parcel,) for scan in listed)]
    if name == "promise":
        moved = [(parcel, at, max(at + 1, by + dice.choice((0, 0, DAY, -DAY))) if by > now else by) for parcel, at, by in rows]
        return [row for row in moved if row[2] > now - DAY and (row[2] <= now or dice.random() < 0.95)]
    if name == "holiday":
        return sorted({*rows, (dice.choice(DEPOTS), now // DAY * DAY + dice.choice((0, DAY)))})
    choices = ("north", "south", "west") if name == "region" else (12 * HOUR, DAY, 36 * HOUR)
    return [(depot, dice.choice(choices)) for depot in DEPOTS]
