#!/usr/bin/env python3
"""Prints one depot's rows of the table `deadline`. Saturdays, Sundays and holidays are no working days.

Example: deadlines.py leeds Europe/London 2026-12-01 2027-03-01 --holidays 2026-12-25 2026-12-28 >> deadline.facts
"""

import argparse
from datetime import date, datetime, time, timedelta, timezone
from zoneinfo import ZoneInfo

HOUR = timedelta(hours=1)
WORKING_HOURS = 24


def deadline(hour: datetime, zone: ZoneInfo, holidays: list[date]) -> datetime:
    """The end of the 24th working hour after this one."""
    worked = 0
    while worked < WORKING_HOURS:
        hour += HOUR
        day = hour.astimezone(zone).date()
        worked += day.isoweekday() <= 5 and day not in holidays
    return hour + HOUR


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("depot")
    parser.add_argument("zone", type=ZoneInfo)
    parser.add_argument("first", type=date.fromisoformat)
    parser.add_argument("last", type=date.fromisoformat)
    parser.add_argument("--holidays", type=date.fromisoformat, nargs="*", default=[])
    options = parser.parse_args()
    hour = datetime.combine(options.first, time(), timezone.utc)
    while hour.date() <= options.last:
        due = deadline(hour, options.zone, options.holidays)
        print(f"{options.depot}\t{hour:%Y-%m-%dT%H:%M:%SZ}\t{due:%Y-%m-%dT%H:%M:%SZ}")
        hour += HOUR


if __name__ == "__main__":
    main()
