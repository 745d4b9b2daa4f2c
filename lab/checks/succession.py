"""Which rows each version of a program may give, and which it owes. It knows only what a model derives for each version alone.

The scripted check, the promise check and the campaign of changes all judge by it.
"""
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from math import inf
from typing import Optional, Protocol

Row = tuple


class Way(Protocol):
    """One derivation of a row."""
    stamp: Optional[int]  # when it is final, or None if it follows from tables alone
    clocks: Sequence[int]  # of the facts that it rests on, or the range of its tick's period


@dataclass(frozen=True)
class Version:
    after: float  # the time of the change
    stopped_at: float  # where the earlier versions stop: then, or at the progress of a suspended program
    catches_up: bool
    rules: Hashable
    rows: Mapping[Row, Sequence[Way]]
    longest_wait: float  # from a fact's clock
    shows_a_time: bool = True
    key: Optional[Callable[[Row], Hashable]] = None  # of a report
    shows_its_group: bool = True  # if not, a key may get a second total
    is_waiting: Callable[[Way, float], bool] = lambda way, time: False  # if the model can tell that it has a wait open for what the way is about


def span(way: Way) -> tuple[float, float]:
    """The first and the last of its clocks. A range may have millions."""
    ends = (way.clocks[0], way.clocks[-1]) if isinstance(way.clocks, range) else way.clocks
    return min(ends, default=inf), max(ends, default=-inf)


def share_a_clock(one: Way, other: Way) -> bool:
    if isinstance(one.clocks, range):
        return one.clocks[0] <= span(other)[1] and span(other)[0] <= one.clocks[-1]
    return any(clock in other.clocks for clock in one.clocks)


def names_in(row: Row) -> Row:
    return tuple(value for value in row if isinstance(value, str))


class Succession:
    def __init__(self, versions: Sequence[Version], start: float = -inf) -> None:
        """The versions are in the order of time, without those that were overridden before they began."""
        self.versions, self.start = versions, start

    def begins(self, place: int) -> float:
        return max(self.start, self.versions[place].after)

    def replaced_at(self, place: int) -> float:
        return self.versions[place + 1].after if place + 1 < len(self.versions) else inf

    def stops(self, place: int) -> float:
        return min((later.stopped_at for later in self.versions[place + 1:]), default=inf)

    def in_force(self, place: int, row: Row) -> list[Way]:
        """The ways by which a version may give the row as an ordinary answer."""
        begins, ends = self.begins(place), self.replaced_at(place)
        ways = self.versions[place].rows.get(row, ()) if begins < ends and not self.must_yield(place, row) else ()
        return [way for way in ways if way.stamp is None or begins < way.stamp <= ends]

    def catching_up(self, place: int, row: Row) -> list[Way]:
        """Those by which it may give the row at once, marked `catch_up`."""
        return [] if self.must_yield(place, row) else [way for way in self.past(place, row) if self.may_have_been_awaited(place, way)]

    def past(self, place: int, row: Row) -> list[Way]:
        version = self.versions[place]
        return [way for way in version.rows.get(row, ()) if way.stamp is not None and way.stamp <= version.after]

    def predecessors(self, place: int) -> Iterator[Version]:
        while place and self.versions[place].catches_up and self.versions[place].after > self.start:
            place -= 1
            yield self.versions[place]

    def may_have_been_awaited(self, place: int, way: Way) -> bool:
        new = self.versions[place]
        at = max(self.start, new.stopped_at)
        return any(way.stamp > at or old.is_waiting(way, at) or self.is_timeless_edit(old, new, way) or span(way)[1] > at - old.longest_wait
                   for old in self.predecessors(place))

    def is_timeless_edit(self, old: Version, new: Version, way: Way) -> bool:
        return old.rules != new.rules and not new.shows_a_time and way.stamp > self.start

    def owed_in_force(self, place: int) -> Iterator[tuple[float, Row]]:
        begins, stops = self.begins(place), self.stops(place)
        for row, ways in self.versions[place].rows.items() if begins < stops else ():
            stamps = (begins + 1 if way.stamp is None else way.stamp for way in ways)
            yield from ((stamp, row) for stamp in stamps if begins < stamp <= stops or stamp == -inf)

    def owed_at_once(self, place: int) -> Iterator[Row]:
        """A past row is owed if the old version had it open: that very row, or a total for the same names and facts."""
        new = self.versions[place]
        at = max(self.start, new.stopped_at)
        old = next((one for one in self.predecessors(place) if one.after < at or one is self.versions[0]), None)
        if old is None or new.after >= self.stops(place):
            return
        still_open: dict[Row, list[Way]] = {}
        for row, ways in old.rows.items():
            if all(way.stamp is not None and way.stamp > at for way in ways):
                still_open.setdefault(names_in(row) if new.key else row, []).extend(way for way in ways if span(way)[0] <= at)
        for row in new.rows:
            awaited = still_open.get(names_in(row) if new.key else row)
            for way in self.past(place, row):
                is_the_same = row in old.rows and self.is_timeless_edit(old, new, way)
                was_open = awaited is not None and (is_the_same or any(share_a_clock(way, other) for other in awaited))
                if was_open or way.stamp > at or old.is_waiting(way, at):
                    yield row

    @cached_property
    def owed_by_each(self) -> list[dict[Row, float]]:
        """For each version its rows, each with the `progress` by which it must have come."""
        owed: list[dict[Row, float]] = []
        for place, version in enumerate(self.versions):
            due = {row: version.after + 1 for row in self.owed_at_once(place)}
            for stamp, row in self.owed_in_force(place):
                due[row] = min(stamp, due.get(row, inf))
            if version.key:
                possible = {version.key(row) for old in range(place) for row in self.versions[old].rows if self.may_give_alone(old, row)}
                due = {row: stamp for row, stamp in due.items() if version.key(row) not in possible}
            owed.append(due)
        return owed

    def may_give_alone(self, place: int, row: Row) -> bool:
        return any(way.stamp is None or self.begins(place) < way.stamp <= self.replaced_at(place) for way in self.versions[place].rows[row]) \
            or any(self.may_have_been_awaited(place, way) for way in self.past(place, row))

    @cached_property
    def first_totals(self) -> dict[Hashable, int]:
        """For each key, the first version that surely gives it."""
        places: dict[Hashable, int] = {}
        for place, (version, due) in enumerate(zip(self.versions, self.owed_by_each)):
            for row in due if version.key and version.shows_its_group else ():
                places.setdefault(version.key(row), place)
        return places

    def must_yield(self, place: int, row: Row) -> bool:
        key = self.versions[place].key
        first = self.first_totals.get(key(row), place) if key else place
        return first < place and row not in self.versions[first].rows

    @cached_property
    def owed(self) -> list[tuple[float, Row]]:
        """(stamp, row) for each row that must come, by the time that `progress` reaches the stamp."""
        due: dict[Row, float] = {}
        for rows in self.owed_by_each:
            for row, stamp in rows.items():
                due[row] = min(stamp, due.get(row, inf))
        return sorted((stamp, row) for row, stamp in due.items())
