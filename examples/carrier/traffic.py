"""Makes up a small carrier's weeks around Christmas 2026: what its depots scan, and what its office enters."""

from __future__ import annotations

import random
from datetime import date, datetime, timedelta, timezone
from typing import NamedTuple, Union
from zoneinfo import ZoneInfo

import calendar_rows

MINUTE, HOUR, DAY = 60_000, 3_600_000, 86_400_000
FIRST_DAY = date(2026, 12, 14)
START = int(datetime(2026, 12, 14, tzinfo=timezone.utc).timestamp()) * 1000
ZONES = ["Europe/London", "Europe/Berlin", "Europe/Athens", "America/New_York"]
HOLIDAYS = {date(2026, 12, 25), date(2026, 12, 28), date(2027, 1, 1)}
# The first depot learns of each of these only the evening before.
SNOW_DAYS = [date(2026, 12, 21), date(2026, 12, 22)]
LEVELS = ["express", "standard", "economy"]
OFFICE = "office"

Fields = dict[str, Union[str, int]]


class Upload(NamedTuple):
    """A fact or a change of a reference, which reaches its site at the time `sent`."""

    sent: int
    site: str
    stream: str
    fields: Fields


class Carrier:
    """`zones`, `accounts` and `calendar` are how it begins, and `uploads` all that follows, in order."""

    def __init__(self, seed: int, depots: int, days: int, parcels_a_day: int) -> None:
        self.dice = random.Random(seed)
        self.end = START + days * DAY
        self.zones = {f"d{n:03}": ZONES[n % len(ZONES)] for n in range(depots)}
        self.accounts = {f"C{n}": self.dice.choice(LEVELS) for n in range(parcels_a_day)}
        self.calendar = dict(row for depot in self.zones for row in self._calendar(depot, HOLIDAYS))
        self.uploads: list[Upload] = []
        self.parcels = 0
        while self.parcels < days * parcels_a_day:
            self._trailer()
        self._change_accounts()
        self._announce_snow()
        self.uploads = sorted((one for one in self.uploads if one.sent < self.end), key=lambda one: one.sent)

    def _trailer(self) -> None:
        """Some bags go from one depot to another. Only the containers are scanned on the way."""
        origin, stop, goal = (self.dice.choice(list(self.zones)) for _ in range(3))
        picked_up = self._open_after(origin, self.dice.randrange(START, self.end), 0, 1)
        bagged = self._open_after(origin, picked_up, 2, 16)
        passes = self._open_after(stop, bagged, 6, 18)
        arrives = self._open_after(goal, passes, 6, 18)
        trailer = f"T{self.parcels}"
        for depot, at in ((origin, bagged + HOUR), (stop, passes), (goal, arrives)):
            self._fact(depot, "moved", at, container=trailer)
        for _ in range(self.dice.randint(1, 3)):
            bag = f"B{self.parcels}"
            self._fact(origin, "packed", bagged + 30 * MINUTE, item=bag, container=trailer)
            self._fact(goal, "moved", arrives + 30 * MINUTE, container=bag)
            for _ in range(self.dice.randint(2, 8)):
                self._parcel(origin, goal, bag, picked_up + self.dice.randrange(HOUR), bagged, arrives + HOUR)

    def _parcel(self, origin: str, goal: str, bag: str, picked_up: int, bagged: int, unbagged: int) -> None:
        self.parcels += 1
        parcel = f"P{self.parcels}"
        if not self._chance(3):
            self._fact(origin, "booked", picked_up, parcel=parcel, customer=f"C{self.dice.randrange(len(self.accounts) * 21 // 20)}")
        out = self._open_after(goal, unbagged, 1, 14)
        steps = [(origin, picked_up, "pickup"), (origin, bagged, "bagged"), (goal, unbagged, "arrive"), (goal, out, "out")]
        steps.append((goal, out + self.dice.randrange(HOUR, 8 * HOUR), "delivered"))
        if self._chance(4):
            steps = steps[: self.dice.randrange(1, len(steps))]
            self._go_astray(parcel, *steps[-1][:2])
        for depot, at, status in steps:
            if status == "bagged":
                self._fact(depot, "packed", at, item=parcel, container=bag)
            else:
                self._fact(depot, "scan", at, parcel=parcel, status=status)

    def _go_astray(self, parcel: str, depot: str, seen: int) -> None:
        if self._chance(20):
            wrong = seen + self.dice.randrange(1, 3 * DAY)
            self._fact(depot, "scan", wrong, parcel=parcel, status="delivered")
            self._fact(depot, "voided", wrong + self.dice.randrange(5 * HOUR), parcel=parcel, scanned=wrong)
        if self._chance(25):
            self._change("cancelled", seen + self.dice.randrange(2 * DAY), parcel=parcel)
        if self._chance(50):
            self._fact(depot, "scan", self._open_after(depot, seen, 30, 200), parcel=parcel, status="delivered")

    def _change_accounts(self) -> None:
        for customer in self.accounts:
            at = self.dice.randrange(START, self.end)
            if self._chance(5):
                self._change("account", at, customer=customer, _deleted=True)
            elif self._chance(30):
                self._change("account", at, customer=customer, level=self.dice.choice(LEVELS))

    def _announce_snow(self) -> None:
        before = self.calendar
        for known, day in enumerate(SNOW_DAYS, 1):
            after = self._calendar("d000", HOLIDAYS | set(SNOW_DAYS[:known]))
            for key, days in after:
                if days != before[key]:
                    self._change("calendar", START + (day - FIRST_DAY).days * DAY - 4 * HOUR, day=key, days=days)
            before = dict(after)

    @staticmethod
    def _calendar(depot: str, holidays: set[date]) -> list[tuple[str, int]]:
        return list(calendar_rows.rows(depot, FIRST_DAY - timedelta(1), FIRST_DAY + timedelta(365), holidays))

    def _open_after(self, depot: str, time: int, least_hours: int, most_hours: int) -> int:
        """So much later, or at that time of the depot's next working day."""
        time += self.dice.randrange(least_hours * HOUR, most_hours * HOUR)
        shut = HOLIDAYS | set(SNOW_DAYS if depot == "d000" else [])
        while not calendar_rows.is_working_day(datetime.fromtimestamp(time / 1000, ZoneInfo(self.zones[depot])).date(), shut):
            time += DAY
        return time

    def _fact(self, depot: str, stream: str, at: int, **fields: str | int) -> None:
        """Now and then a handheld is out of reach for hours."""
        delay = self.dice.randrange(7 * HOUR) if self._chance(5) else 0
        self.uploads.append(Upload(at + delay, depot, stream, {**fields, "depot": depot, "at": at}))

    def _change(self, reference: str, at: int, **fields: str | int) -> None:
        self.uploads.append(Upload(at, OFFICE, reference, {**fields, "at": at}))

    def _chance(self, percent: int) -> bool:
        return self.dice.randrange(100) < percent
