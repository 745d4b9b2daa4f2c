"""The traffic of overload_campaign.py, its programs, and the same questions in SQL. Nothing here comes from the product."""

from __future__ import annotations

import random
import sqlite3
from typing import NamedTuple

MINUTE = 60_000
HOUR = 60 * MINUTE
DEPOTS = ("d000", "d001")
TRIP_MINUTES = 10
BUSY_PARCEL = -1
Row = tuple[object, ...]


class Scan(NamedTuple):
    parcel: int
    depot: str
    at: int
    status: str
    label: int

    def line(self) -> str:
        return f'{{"parcel":"P{self[0]}","depot":"{self[1]}","at":{self[2]},"status":"{self[3]}","route":"L{self[4]}","due":0,"signer":""}}\n'


class Program(NamedTuple):
    """`sql` gives the rows that are final once all is closed through :closed."""

    name: str
    source: str
    sql: str


def missing(name: str, minutes: int = 60) -> Program:
    return Program(
        name,
        f""".decl missing(parcel: symbol, at: time)
.output missing
missing(p, t) :- scan{{parcel: p, at: t, status: "depart"}}, !{{ scan{{parcel: p, at: u}}, t < u, u <= t + {minutes}m }}.
""",
        f"""SELECT 'P' || parcel, at FROM scan a WHERE status = 'depart' AND at + {minutes * MINUTE} <= :closed
            AND NOT EXISTS (SELECT 1 FROM scan b WHERE b.parcel = a.parcel AND b.at > a.at AND b.at <= a.at + {minutes * MINUTE})""",
    )


LEG = """.decl leg(label: symbol, depot: symbol, at: time)
leg(l, d, u) :- scan{parcel: p, at: t, status: "depart"}, scan{parcel: p, depot: d, at: u, route: l, status: "arrive"}, t < u, u <= t + 1h.
"""
LEG_SQL = f"""WITH leg AS MATERIALIZED (SELECT DISTINCT label, depot, at FROM scan b WHERE status = 'arrive' AND EXISTS
    (SELECT 1 FROM scan a WHERE a.parcel = b.parcel AND a.status = 'depart' AND a.at < b.at AND a.at >= b.at - {HOUR}))"""

# Every trip goes from its parcel's shard to its label's, and is kept there for a day.
RELABELLED = Program(
    "relabelled",
    LEG
    + """.decl relabelled(label: symbol, first: time, again: time)
.output relabelled
relabelled(l, u, v) :- leg(l, _, u), leg(l, _, v), u < v, v <= u + 24h.
""",
    f"""{LEG_SQL}, twice AS MATERIALIZED (SELECT * FROM leg WHERE label IN (SELECT label FROM leg GROUP BY label HAVING count(*) > 1))
        SELECT 'L' || a.label, a.at, b.at FROM twice a JOIN twice b USING (label) WHERE a.at < b.at AND b.at <= a.at + {24 * HOUR}""",
)

# All trips to a depot in one period meet on one shard.
ARRIVALS = Program(
    "arrivals",
    LEG
    + """.decl arrivals(depot: symbol, start: time, n: number)
.output arrivals
arrivals(d, w, n) :- leg(_, d, u), w = bucket(u, 5m), n = count : { leg(l, d, v), bucket(v, 5m) = w }.
""",
    f"""{LEG_SQL} SELECT depot, at / {5 * MINUTE} * {5 * MINUTE} AS start, count(*) FROM leg
        GROUP BY depot, start HAVING start + {5 * MINUTE} - 1 <= :closed""",
)


def sample(number: int) -> Program:
    """One arrival in a hundred is an answer."""
    return Program(
        f"sample{number}",
        f""".decl sample(label: symbol, at: time)
.output sample
sample(l, t) :- scan{{route: l, at: t, status: "arrive"}}, t % 100 = {number}.
""",
        f"SELECT 'L' || label, at FROM scan WHERE status = 'arrive' AND at % 100 = {number}",
    )


RUNAWAY = """.decl hops(depot: symbol, n: number)
hops(d, 0) :- scan{parcel: p, depot: d, at: t, status: "depart"}, scan{parcel: p, at: u, status: "arrive"}, t < u, u <= t + 1h.
hops(d, n + 1) :- hops(d, n).
.decl never(depot: symbol)
.output never
never(d) :- hops(d, n), n * n = 2.
"""


class Traffic:
    """Parcels leave one depot, and reach the other ten minutes later under a label of their own. A few are lost, or get a label that was used."""

    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.minutes = 0
        self.parcels = 0
        self.on_the_way: dict[int, list[int]] = {}
        self.db = sqlite3.connect("", check_same_thread=False)
        self.db.executescript("PRAGMA cache_size = -400000; CREATE TABLE scan(parcel INTEGER, depot TEXT, at INTEGER, status TEXT, label INTEGER)")

    def closed(self) -> int:
        """The end of the last minute. Minute 0 has nothing."""
        return (self.minutes + 1) * MINUTE - 1

    def next_minute(self, parcels: int, lost_share: float = 0.001, busy_scans: int = 0) -> list[Scan]:
        self.minutes += 1
        start, draw = self.minutes * MINUTE, self.dice.random
        leaving = range(self.parcels, self.parcels + parcels)
        self.parcels += parcels
        self.on_the_way[self.minutes + TRIP_MINUTES] = [parcel for parcel in leaving if draw() >= lost_share]
        scans = [Scan(parcel, DEPOTS[parcel % 2], start + int(draw() * MINUTE), "depart", 0) for parcel in leaving]
        for parcel in self.on_the_way.pop(self.minutes, []):
            label = int(draw() * parcel) if draw() < 0.001 else parcel
            scans.append(Scan(parcel, DEPOTS[(parcel + 1) % 2], start + int(draw() * MINUTE), "arrive", label))
        scans += [Scan(BUSY_PARCEL, DEPOTS[at % 2], start + at, "depart", 0) for at in self.dice.sample(range(MINUTE), busy_scans)]
        self.db.executemany("INSERT INTO scan VALUES (?, ?, ?, ?, ?)", scans)
        return scans

    def expected(self, programs: list[Program]) -> dict[str, set[Row]]:
        self.db.execute("CREATE INDEX IF NOT EXISTS by_parcel ON scan(parcel, at, status)")
        return {program.name: set(self.db.execute(program.sql, {"closed": self.closed()})) for program in programs}
