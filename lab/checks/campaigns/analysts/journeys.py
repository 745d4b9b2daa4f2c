"""Northgate's traffic over four days, with all that a shared store could get wrong.

Some scans differ only in a column that few programs read, or in the private one. Some fall on the edges of windows, are sent long
before their time, or come late. One parcel is hot. The days span the start of summer time in Europe.
"""

import random
from dataclasses import dataclass

MINUTE, HOUR = 60_000, 3_600_000
BEGIN = 1_806_019_200_000  # 2027-03-26
HOURS = 96
DEPOTS = [f"d{i:03}" for i in range(5)]
ROUTES = ["r000", "r001", "r002", "r010", "r011", "r020"]
STATUSES = ["arrive", "delivered", "depart", "pickup", "out"]
REGIONS = ["north", "south", "islands"]
STATICS = {
    "region": [("d000", "north"), ("d001", "north"), ("d002", "south"), ("d003", "south"), ("d003", "islands"), ("d004", "islands")],
    "route_stop": [(route, DEPOTS[(i + k) % 5]) for i, route in enumerate(ROUTES) for k in range(2 + i % 3)],
}
COLUMNS = {
    "scan": ["parcel", "depot", "at", "route", "status", "due", "signer"],
    "dispatch": ["parcel", "depot", "next", "at"],
    "packed": ["item", "container", "depot", "at"],
    "customs": ["parcel", "depot", "at", "action"],
}


def close_of(hour: int) -> int:
    """How far the depots have closed before this hour's facts are sent."""
    return BEGIN + hour * HOUR - 1 - (17 * MINUTE if hour % 4 == 2 else 0)


@dataclass(frozen=True)
class Fact:
    stream: str
    values: tuple
    hour: int  # in which it is sent

    def __getitem__(self, column: str):
        return self.values[COLUMNS[self.stream].index(column)]

    @property
    def lateness(self) -> int:
        """How long after its time it is recorded, or 0 if it is in time."""
        return max(0, close_of(self.hour) + 1 - self["at"])


class Journeys:
    def __init__(self, seed: int, late_share: float):
        self.random, self.late_share = random.Random(seed), late_share
        self.facts: dict[tuple, Fact] = {}

    def put(self, stream: str, *values) -> None:
        hour = (values[COLUMNS[stream].index("at")] - BEGIN) // HOUR
        if self.random.random() < 0.01:
            hour -= self.random.choice([1, 3, 12, 30])
        elif stream == "scan" and self.random.random() < self.late_share:
            hour += self.random.choice([1, 1, 2, 3, 4, 9])
        if hour < HOURS:
            self.facts.setdefault((stream, values), Fact(stream, values, max(0, hour)))

    def after(self, time: int, hours: int) -> int:
        draw = self.random
        kind = draw.random()
        if kind < 0.08:
            return time + draw.choice([1, 2, 6, 12, 18, 24]) * HOUR + draw.choice([-1, 0, 0, 1])
        if kind < 0.14:
            return time + draw.choice([0, 1, MINUTE, 5 * MINUTE])
        time += draw.randrange(hours * HOUR)
        return (time // HOUR + 1) * HOUR - draw.randint(0, 1) if kind < 0.24 else time

    def scan(self, parcel: str, depot: str, time: int, route: str, status: str, due: int) -> None:
        draw = self.random
        values = [parcel, depot, time, route, status, due, draw.choice(["", "Ann", "Bo"]) if status == "delivered" else ""]
        if draw.random() < 0.96:
            self.put("scan", *values)
        while draw.random() < 0.08:
            column = draw.randint(1, 6)
            values[column] = [None, draw.choice(DEPOTS), time + 1, draw.choice(ROUTES), draw.choice(STATUSES), due + 1, "Cy"][column]
            self.put("scan", *values)

    def journey(self) -> None:
        draw = self.random
        time, route = BEGIN + draw.randrange(HOURS * HOUR), draw.choice(ROUTES)
        stops = [depot for name, depot in STATICS["route_stop"] if name == route]
        label = f"{stops[0][1:]}{time // (2 * HOUR):011}"
        parcel = draw.choice(["CG", "TR"]) + label if draw.random() < 0.04 else f"NG{draw.randint(100, 104)}{draw.randrange(10**8):08}{draw.randint(100, 109)}"
        due = time + draw.randrange(2 * HOUR, 50 * HOUR)
        for leg, depot in enumerate(stops):
            depot = draw.choice(DEPOTS) if draw.random() < 0.04 else depot
            self.scan(parcel, depot, time, route, "arrive" if leg else "pickup", due)
            if not leg and draw.random() < 0.7:
                self.put("packed", parcel, "BG" + label, depot, self.after(time, 1))
                if draw.random() < 0.2:
                    self.put("packed", "BG" + label, "CG" + label, depot, self.after(time, 3))
            if draw.random() < 0.06:
                self.put("customs", parcel, depot, self.after(time, 1), "hold")
                self.put("customs", parcel, draw.choice([depot, "d000"]), self.after(time, 20), "release")
            time = self.after(time, 10)
            if draw.random() < 0.04:
                return
            if leg + 1 < len(stops):
                self.scan(parcel, depot, time, route, "depart", due)
                self.put("dispatch", parcel, depot, stops[leg + 1], time if draw.random() < 0.9 else self.after(time, 2))
                time = self.after(time, 12)
            else:
                self.scan(parcel, depot, time, route, "out", due)
                self.scan(parcel, depot, self.after(time, 7), route, "delivered", due)


def traffic(seed: int, count: int, late_share: float) -> list[Fact]:
    journeys = Journeys(seed, late_share)
    draw = journeys.random
    for _ in range(80):
        journeys.scan("NG10000000000100", draw.choice(DEPOTS), BEGIN + draw.randrange(30 * HOUR, 50 * HOUR), "r000", draw.choice(STATUSES), BEGIN)
    while len(journeys.facts) < count:
        journeys.journey()
    # One depot is shut for half a day.
    return [fact for fact in journeys.facts.values() if fact["depot"] != "d004" or not 50 <= (fact["at"] - BEGIN) // HOUR < 62]
