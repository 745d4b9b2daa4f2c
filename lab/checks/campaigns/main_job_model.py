"""The alerts of the main job, worked out from the manual alone: "What a change does", and how a reference is read."""

import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

MINUTE, HOUR, DAY = 60_000, 3_600_000, 86_400_000
START = 20_458 * DAY  # 5 January 2026
DEPOTS = ("d000", "d001")
CUSTOMERS = [f"C{number}" for number in range(40)]
SCHEMA = """.stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, customer: symbol)
.reference account(customer: symbol key, at: time clock, tier: symbol)
.reference cancelled(parcel: symbol blinded key, at: time clock)
.static holiday(day: time)
"""


def source(hours: int) -> str:
    return f""".decl silent(parcel: symbol, depot: symbol, last_seen: time, customer: symbol)
silent(p, d, t, c) :- scan{{parcel: p, depot: d, at: t, status: s, customer: c}}, s != "delivered",
                      !{{ scan{{parcel: p, at: u}}, t < u, u <= t + {hours}h }},
                      !holiday(bucket(t + {hours}h, 1d)), !cancelled{{parcel: p}} @ t + {hours}h.
.decl lost(parcel: symbol, depot: symbol, last_seen: time, tier: symbol)
.output lost
lost(p, d, t, k) :- silent(p, d, t, c), account{{customer: c, tier: k}} @ t.
lost(p, d, t, "unknown") :- silent(p, d, t, c), !account{{customer: c}} @ t.
"""


class Scan(NamedTuple):
    parcel: str
    depot: str
    at: int
    status: str
    customer: str


class Version(NamedTuple):
    start: int
    hours: int
    holidays: frozenset[int]


class Alert(NamedTuple):
    version: int
    catch_up: bool
    due: int  # No progress through this time may come before it.


def journeys(dice: random.Random, parcels: int, end: int) -> list[Scan]:
    """Times are whole half hours, so that many fall on the edge of a window, a close or a change."""
    scans = []
    for number in range(parcels):
        at, customer = dice.randrange(START + HOUR, end, 30 * MINUTE), dice.choice(CUSTOMERS)
        for status in (["arrive"] * dice.randint(1, 4) + ["delivered"] * (dice.random() < 0.7)):
            scans.append(Scan(f"P{number}", dice.choice(DEPOTS), at, status, customer))
            at += dice.choice((dice.randint(1, 16), dice.randint(1, 70))) * 30 * MINUTE
    return [scan for scan in scans if scan.at <= end]


def as_of(changes: list[tuple], time: int) -> object:
    return next((value for at, value in reversed(changes) if at < time), None)


@dataclass
class World:
    scans: list[Scan]
    versions: list[Version]
    accounts: list[tuple[int, dict[str, str]]] = field(default_factory=list)
    cancellations: dict[str, list[tuple[int, bool]]] = field(default_factory=lambda: defaultdict(list))

    def rows(self, version: Version) -> Iterator[tuple[tuple, int]]:
        """What this version derives alone, and when each row is final."""
        times = defaultdict(list)
        for scan in self.scans:
            times[scan.parcel].append(scan.at)
        for scan in self.scans:
            due = scan.at + version.hours * HOUR
            is_silent = scan.status != "delivered" and not any(scan.at < at <= due for at in times[scan.parcel])
            if is_silent and due - due % DAY not in version.holidays and not as_of(self.cancellations.get(scan.parcel, []), due):
                yield (scan.parcel, scan.depot, scan.at, as_of(self.accounts, scan.at).get(scan.customer, "unknown")), due

    def alerts(self, end: int) -> dict[tuple, Alert]:
        alerts: dict[tuple, Alert] = {}
        stops = [version.start for version in self.versions[1:]] + [end]
        for place, (version, stop) in enumerate(zip(self.versions, stops)):
            for row, due in self.rows(version):
                if version.start < due <= stop:
                    alerts.setdefault(row, Alert(place + 1, False, due))
                elif due <= version.start < row[2] + self.versions[place - 1].hours * HOUR:
                    alerts.setdefault(row, Alert(place + 1, True, version.start + 1))
        return alerts

    def effects(self, end: int) -> dict[str, int]:
        alerts, first = self.alerts(end), self.versions[0]
        no_new_holiday = replace(self, versions=[version._replace(holidays=first.holidays) for version in self.versions])
        return {
            "caught up": sum(alert.catch_up for alert in alerts.values()),
            "called off by a holiday": len(no_new_holiday.alerts(end).keys() - alerts.keys()),
            "called off by a cancellation": len(replace(self, cancellations={}).alerts(end).keys() - alerts.keys()),
            "with a later tier": len(replace(self, accounts=self.accounts[:1]).alerts(end).keys() - alerts.keys()),
        }


def reaches(events: list[tuple[str, dict]], end: int) -> bool:
    return any(kind == "progress" and data["through"] >= end for kind, data in events)


def breaches(alerts: dict[tuple, Alert], events: list[tuple[str, dict]], end: int, may_repeat: bool) -> Iterator[str]:
    have, owed = set(), sorted(alerts, key=lambda row: -alerts[row].due)
    for kind, data in events:
        if kind == "answer":
            row = tuple(data["row"].values())
            if row not in alerts or alerts[row][:2] != (data["version"], data.get("catch_up", False)):
                yield f"{data} came, and the model has {alerts.get(row)}"
            if row in have and not may_repeat:
                yield f"{row} came twice"
            have.add(row)
        elif kind == "progress":
            while owed and alerts[owed[-1]].due <= data["through"]:
                if (row := owed.pop()) not in have:
                    yield f"progress {data['through']} came without {row}, {alerts[row]}"
        elif kind == "suspended":
            yield f"it was suspended: {data}"
    if not reaches(events, end):
        yield f"it does not reach the last close: {events[-1:]}"
