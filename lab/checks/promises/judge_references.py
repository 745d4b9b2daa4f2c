"""Judges the office and the readers of `references.py`, and the scans of `freight.py`, some of whose readers join a reference."""
import bisect
from collections import Counter, defaultdict
from math import inf
from typing import Any, Optional

import freight
from history import UNKNOWN, time_or
from judge_watched import Entry, Truth, WatchedJudge, needing, of_every_depot, of_the_office
from model import any_within, bucket, times_by
from references import GRACE_MS, PERIOD_MS, PURGE_MS, REFERENCES, UNDATED_ROUTES, WAIT_MS

BEGINNING = -2 ** 53


class ReferenceJudge(WatchedJudge):
    def run(self) -> None:
        # For each reference and key, the value from each time on. Only the times of undated lines and later snapshots come from the office's audits.
        self.rows: dict[str, dict[str, dict[int, Any]]] = {reference: defaultdict(dict) for reference in REFERENCES}
        self.acknowledged: dict[tuple[str, str, int], int] = {}
        self.superseded: dict[tuple, int] = {}
        self.listed: dict[str, set[tuple]] = defaultdict(set)
        for audit in self.of["office audit"]:
            self.listed[audit["reference"]].update(map(tuple, () if audit["is_current"] else audit["changes"]))
        for check in (self.snapshots, self.dated_rows, self.undated_lines):
            check()
        self.times = {(reference, key): sorted(values) for reference, keys in self.rows.items() for key, values in keys.items()}
        self.clocks = dict(self.history.clocks)
        for reference, keys in self.rows.items():
            self.clocks["office", reference] = sorted(at for values in keys.values() for at in values)
        for audit in self.of["office audit"]:
            self.audit(audit)
        self.watch(self.truths(), "E1", WAIT_MS, self.clocks)
        if self.of["freight begins"]:
            self.freight()

    def store(self, reference: str, key: str, at: int, value: Any, acknowledged: int) -> None:
        self.rows[reference][key][at] = value
        self.acknowledged.setdefault((reference, key, at), acknowledged)

    def as_of(self, reference: str, key: str, time: float) -> Any:
        times = self.times.get((reference, key), ())
        place = bisect.bisect_left(times, time)
        return self.rows[reference][key][times[place - 1]] if place else None

    def is_just_above_a_close(self, reference: str, at: int, call: Entry) -> bool:
        """To within a second."""
        confirmed = max((through for through, when in self.history.closes_confirmed["office", reference] if when < call["sent"]), default=-inf)
        return confirmed < at and (at <= 1000 or self.history.closed("office", reference, at - 1000) <= call["t"])

    def snapshots(self) -> None:
        held: dict[str, dict[str, Any]] = {}
        for call in self.of["snapshot"]:
            reference, rows, where = call["reference"], call["rows"], (self.at(call), call["reference"])
            self.expect(call["is_done"], "H1 E4", "a snapshot was never taken", *where)
            times = {at for _, at, value in self.listed[reference] if value in rows.values()}
            if not self.expect(len(times) == 1, "E4", "the rows of a snapshot do not hold from one time", *where, times):
                continue
            at = times.pop()
            self.expect(self.is_just_above_a_close(reference, at, call) if reference in held else at == BEGINNING, "E4",
                        "a snapshot holds from the wrong time", *where, at)
            for key in rows.keys() | held.get(reference, {}).keys():
                self.store(reference, key, at, rows.get(key), call["t"])
            held[reference] = rows

    def dated_rows(self) -> None:
        for call in self.of["changes"]:
            status, reply, reference = call["status"], call["reply"], call["reference"]
            where = (self.at(call), call["node"], call["purpose"], call["changes"], status, reply)
            if status in UNKNOWN:
                continue
            if call["purpose"] in ("conflict", "late"):
                named = reply.get("late" if call["purpose"] == "late" else "conflicts", ())
                self.expect(status == 409 and (1 in named or self.is_rightly_refused(call)), "E3", "a late or a second row was not refused as such", *where)
            elif call["purpose"] != "new":
                self.expect(status == 200, "E3", "an undated line or a repeat was refused", *where)
            elif status == 200:
                clashes = [change for change in call["changes"] if self.rows[reference][change[0]].get(change[1], change[2]) != change[2]]
                self.expect(not clashes, "E3", "a second row for one key and time was taken", *where)
                for change in call["changes"]:
                    self.store(reference, *change, call["t"])
            else:
                self.expect(status == 409 and self.is_rightly_refused(call), "E3", "good rows were refused", *where)

    def is_rightly_refused(self, call: Entry) -> bool:
        reference, late, conflicts = call["reference"], *([call["changes"][line] for line in call["reply"].get(cause, ())] for cause in ("late", "conflicts"))
        return bool(late or conflicts) and all(self.history.closed("office", reference, at) <= call["t"] for _, at, _ in late) \
            and all(self.rows[reference][key].get(at, value) != value for key, at, value in conflicts)

    def undated_lines(self) -> None:
        """Each is followed by an audit, in which it must be its route's last change. The next takes its place unless a close comes between."""
        audits = [audit for audit in self.of["office audit"] if audit["reference"] == "service" and not audit["is_current"]]
        for route in UNDATED_ROUTES:
            calls = [call for call in self.of["changes"] if call["purpose"] == "undated" and call["status"] == 200 and call["changes"][0][0] == route]
            taken: list[tuple[int, Any]] = []
            for call in calls:
                changes = next((audit["changes"] for audit in audits if audit["sent"] >= call["t"]), [])
                at, value = max(((at, value) for key, at, value in changes if key == route), key=lambda change: change[0], default=(BEGINNING, "none"))
                self.expect(value == call["changes"][0][2] and all(earlier <= at for earlier, _ in taken), "E3",
                            "undated lines did not take effect once each, in their order", self.at(call), route, at, value)
                self.expect(self.is_just_above_a_close("service", at, call), "E3",
                            "an undated line does not hold from just after the close", self.at(call), route, at)
                if at in self.rows["service"][route]:
                    self.superseded["service", route, at, self.rows["service"][route][at]] = call["t"]
                self.store("service", route, at, value, call["t"])
                taken.append((at, value))
            others = {(at, value) for key, at, value in self.listed["service"] if key == route and at > BEGINNING} - set(taken)
            self.expect(not others, "E3", "undated lines did not take effect once each, in their order", route, others)

    def ended_at(self, reference: str, key: str, at: int) -> float:
        """When the row was replaced or deleted. A deletion ends itself."""
        times = self.times[reference, key]
        return at if self.rows[reference][key][at] is None else next(iter(times[bisect.bisect_right(times, at):]), inf)

    def audit(self, audit: Entry) -> None:
        reference, rows, retain = audit["reference"], self.rows[audit["reference"]], self.history.setting["retain"]
        where, held = (self.at(audit), audit["node"], reference), Counter((key, at) for key, at, _ in audit["changes"])
        if audit["is_current"]:
            true = {key: value for key in rows if (value := self.as_of(reference, key, inf)) is not None}
            given = {key: value for key, _, value in audit["changes"]}
            self.expect(given == true, "E3 E5", "the office's current rows are not the last of each key", *where, sorted(given.items() ^ true.items())[:3])
            return
        strangers = [(key, at, value) for key, at, value in audit["changes"] if held[key, at] > 1
                     or rows.get(key, {}).get(at, "none") != value and self.superseded.get((reference, key, at, value), -inf) < audit["sent"]]
        self.expect(not strangers, "F5 E3", "the office holds a row twice, or one that it refused", *where, strangers[:3])
        may_go = self.history.furthest_close(audit["t"]) - retain if retain else -inf
        lost = [(key, at) for key, values in rows.items() for at in values
                if (key, at) not in held and self.acknowledged[reference, key, at] < audit["sent"] and self.ended_at(reference, key, at) > may_go]
        self.expect(not lost, "B1 F1 E3" + " E5" * bool(retain), "an acknowledged row of a reference is gone", *where, lost[:3])
        if retain and audit["is_last"] and not strangers:
            purged = time_or(self.of["purge"][-1]["reply"].get("purged_through"), -inf)
            due = self.end - retain - 2 * PURGE_MS
            self.expect(due <= purged <= may_go, "E5", "purged_through is not the close less the retention", *where, due, purged, may_go)
            purging = time_or(self.of["purge"][-1]["reply"].get("purging_through"), -inf)
            self.expect(purged <= purging <= may_go, "E5", "purging_through is not the close less the retention", *where, purged, purging, may_go)
            kept = [(key, at) for key, at in held if self.ended_at(reference, key, at) <= due]
            self.expect(not kept, "E5", "a row that ended long before the retention is not purged", *where, len(kept), kept[:3])

    def truths(self) -> dict[str, dict[tuple, Truth]]:
        scans, true = self.history.stored["scan"], defaultdict(dict)
        times = times_by(scans, lambda scan: scan.parcel)
        for parcel, depot, at, route, status, *_ in (scan for scan in scans if scan.status != "delivered"):
            tier, reason, edition = self.as_of("service", route, at), self.as_of("cancelled", parcel, at + GRACE_MS), self.as_of("rate", route, at)
            if status == "arrive" and tier is not None:
                true["tiered"][parcel, depot, at, tier] = Truth(at, needing(of_the_office("service", at)))
            if status == "depart" and tier is None:
                true["unserved"][parcel, depot, at] = Truth(at, needing(of_the_office("service", at)))
            if status == "out" and reason is not None:
                true["called_off"][parcel, depot, at, reason] = Truth(at + GRACE_MS - 1, needing(of_the_office("cancelled", at + GRACE_MS)))
            if edition is not None and not any_within(times[parcel], at, at + WAIT_MS) and self.as_of("cancelled", parcel, at + WAIT_MS) is None:
                true["overdue"][parcel, depot, at, edition] = Truth(at + WAIT_MS, needing(
                    of_every_depot("scan", at + WAIT_MS), of_the_office("rate", at), of_the_office("cancelled", at + WAIT_MS)))
        for tick in range(bucket(self.history.span[0], PERIOD_MS), self.history.span[1] + 1, PERIOD_MS):
            routes = sum(self.as_of("rate", key, tick + 1) is not None for key in self.rows["rate"])
            true["rated"][tick, routes] = Truth(tick, needing(of_the_office("rate", tick + 1)))
        return {shape: true[shape] for shape in ("tiered", "unserved", "called_off", "overdue", "rated")}

    def freight(self) -> None:
        setting, stored = self.of["freight begins"][0], defaultdict(list)

        def clock(scan: int) -> int:
            return freight.clock_of(scan, setting["begin"], setting["per_second"])

        for call in self.of["freight"]:
            late, where = set(call["reply"].get("late", ())), (self.at(call), call["depot"], call["status"], str(call["reply"])[:300])
            if self.expect(call["status"] == 200 and call["reply"]["acked"] == len(call["scans"]), "F3 F5", "a good batch was refused", *where):
                self.expect(all(self.history.closed(call["depot"], "freight", clock(call["scans"][line])) <= call["t"] for line in late), "F4 F12",
                            "a fact was called late before its close was due", *where)
                stored[call["depot"]] += [scan for line, scan in enumerate(call["scans"]) if line not in late]
        for audit in self.of["freight audit"]:
            self.expect(sorted(audit["scans"]) == sorted(stored[audit["depot"]]), "B1 F1 F6", "a depot does not hold just the freight that it acknowledged",
                        audit["depot"], sorted(set(audit["scans"]) ^ set(stored[audit["depot"]]))[:3])
        scans, true, parcels = {scan for scans in stored.values() for scan in scans}, {shape: {} for shape in freight.PROGRAMS}, Counter()
        for scan in scans:
            parcel, hop = divmod(scan, freight.HOPS)
            at, route = clock(scan), freight.route_of(scan)
            following: Optional[int] = next((later for later in range(1, freight.HOPS - hop) if scan + later in scans), None)
            if following is None or bucket(at + following * freight.HOP_MS, freight.WINDOW_MS) > at:
                parcels[route, bucket(at, freight.WINDOW_MS)] += 1
            if hop < freight.HOPS - 1 and (following is None or following * freight.HOP_MS > freight.WAIT_MS):
                due = at + freight.WAIT_MS
                true["lost"][f"F{parcel}", at] = Truth(due, needing(of_every_depot("freight", due)))
                if (tier := self.as_of("service", route, due)) is not None:
                    true["lost_by_tier"][f"F{parcel}", at, tier] = Truth(due, needing(of_every_depot("freight", due), of_the_office("service", due)))
        for (route, window), count in parcels.items():
            true["volume"][route, window, count] = Truth(window + freight.WINDOW_MS - 1, needing(of_every_depot("freight", window + freight.WINDOW_MS - 1)))
        self.watch(true, "L1", freight.WINDOW_MS, {**self.clocks, **{(depot, "freight"): sorted(map(clock, scans)) for depot, scans in stored.items()}})
