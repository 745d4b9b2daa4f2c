"""The operations room's alerts and cases, parcel by parcel, as the tutorial words them. Nothing here comes from the product or its rules."""

from __future__ import annotations

from collections import defaultdict
from datetime import datetime
from typing import Any, Iterator
from zoneinfo import ZoneInfo

HOUR, DAY = 3_600_000, 86_400_000
Row = tuple[Any, ...]


class Room:
    def __init__(self, zones: dict[str, str], accounts: dict[str, str], calendar: dict[str, int]) -> None:
        self.zones = zones
        self.facts: dict[tuple[str, str], list[dict[str, Any]]] = defaultdict(list)
        self.changes: dict[tuple[str, str], dict[float, Any]] = defaultdict(dict)
        for name, first in (("account", accounts), ("calendar", calendar)):
            for key, value in first.items():
                self.changes[name, key][float("-inf")] = value

    def take(self, stream: str, fields: dict[str, Any], closed: int) -> bool:
        """Says whether it counts, if it comes when its site has closed so far."""
        subject, *rest = fields.values()
        if stream in ("account", "calendar", "cancelled"):
            self.changes[stream, subject][fields["at"]] = None if fields.get("_deleted") else rest[0]
        elif closed + 1 <= fields["at"] + 6 * HOUR:
            self.facts[stream, subject].append(fields)
        else:
            return False
        return True

    def alerts(self) -> set[Row]:
        rows = set()
        for parcel in [subject for stream, subject in self.facts if stream == "scan"]:
            for depot, seen, due in self.losses(parcel):
                if self.before("cancelled", parcel, due) is None:
                    customers = [one["customer"] for one in self.facts["booked", parcel] if due - 14 * DAY < one["at"] <= due]
                    rows |= {(parcel, depot, seen, due, one, self.before("account", one, due) or "unknown") for one in customers or [""]}
        return rows

    def cases(self) -> set[Row]:
        rows = set()
        for alert in self.alerts():
            due = alert[3]
            closed = min([scan["at"] for scan in self.scans(alert[0]) if scan["at"] > due] + [due + 14 * DAY])
            rows |= {(*alert, due, "insert"), (*alert, closed, "delete")}
        return rows

    def losses(self, parcel: str) -> Iterator[tuple[str, int, int]]:
        for scan in self.scans(parcel):
            depot, at = scan["depot"], scan["at"]
            first_due = at + self.allowed(depot, at, at + DAY)
            sightings = [(depot, at), *self.sightings(parcel, at, first_due)] if scan["status"] != "delivered" else []
            for place, seen in sightings:
                due = self.deadline(place, seen, first_due)
                if not any(at < other["at"] <= due for other in self.scans(parcel)) and not any(seen < later <= due for _, later in sightings):
                    yield place, seen, due

    def sightings(self, parcel: str, scanned: int, due: int) -> Iterator[tuple[str, int]]:
        for bag in self.facts["packed", parcel]:
            if scanned <= bag["at"] <= due:
                for into in [bag] + [one for one in self.facts["packed", bag["container"]] if one["at"] >= bag["at"]]:
                    yield from ((one["depot"], one["at"]) for one in self.facts["moved", into["container"]] if into["at"] < one["at"] <= due + 3 * DAY)

    def deadline(self, depot: str, seen: int, not_before: int) -> int:
        due = seen + DAY
        while seen + self.allowed(depot, seen, max(due, not_before)) > max(due, not_before):
            due += DAY
        return max(due, not_before)

    def allowed(self, depot: str, seen: int, asked: int) -> int:
        day = datetime.fromtimestamp(seen // 1000, ZoneInfo(self.zones[depot])).date()
        return min(6, self.before("calendar", f"{depot} {day}", asked) or 1) * DAY

    def scans(self, parcel: str) -> list[dict[str, Any]]:
        void = {one["scanned"] for one in self.facts["voided", parcel] if 0 <= one["at"] - one["scanned"] <= 4 * HOUR}
        return [scan for scan in self.facts["scan", parcel] if scan["at"] not in void]

    def before(self, reference: str, key: str, time: int) -> Any:
        changes = self.changes[reference, key]
        return changes.get(max((at for at in changes if at < time), default=time + 0.5))
