#!/usr/bin/env python3
"""Prints the reference `calendar` as CSV. Saturdays, Sundays and holidays are no working days.

A parcel is due at its scan's time of day, on the next working day. One that is seen on a day off counts as seen on the next working day.
A holiday is a date, or DEPOT=DATE for one depot. For example:

    calendar_rows.py 2027-01-01 2027-12-31 --depots leeds york --holidays 2027-01-01 york=2027-08-02 > calendar.csv
    tallymark reference calendar calendar.csv
"""

import argparse
from collections.abc import Collection, Iterator
from datetime import date, timedelta
from itertools import count, islice


def days_allowed(day: date, holidays: Collection[date]) -> int:
    working = (n for n in count() if is_working_day(day + timedelta(n), holidays))
    return next(islice(working, 1, None))


def is_working_day(day: date, holidays: Collection[date]) -> bool:
    return day.isoweekday() <= 5 and day not in holidays


def rows(depot: str, first: date, last: date, holidays: Collection[date]) -> Iterator[tuple[str, int]]:
    for offset in range((last - first).days + 1):
        day = first + timedelta(offset)
        yield f"{depot} {day}", days_allowed(day, holidays)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first", type=date.fromisoformat)
    parser.add_argument("last", type=date.fromisoformat)
    parser.add_argument("--depots", nargs="+", required=True)
    parser.add_argument("--holidays", nargs="*", default=[])
    options = parser.parse_args()
    holidays = [(depot, date.fromisoformat(day)) for depot, _, day in (one.rpartition("=") for one in options.holidays)]
    print("day,days")
    for depot in options.depots:
        for key, days in rows(depot, options.first, options.last, {day for only, day in holidays if only in ("", depot)}):
            print(f"{key},{days}")


if __name__ == "__main__":
    main()
