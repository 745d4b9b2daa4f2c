"""Judges the state, its tuples and the questions of `room.py`."""
from collections import Counter, defaultdict
from math import inf

from history import UNKNOWN, time_or
from judge_watched import Entry, Truth, WatchedJudge, needing, of_every_depot
from model import ALL, any_within, times_by
from room import WAIT_MS


class RoomJudge(WatchedJudge):
    def run(self) -> None:
        changes = self.changes()
        self.watch({"in_customs": changes}, "W1", 0, self.history.clocks)
        for page in self.of["current"]:
            last = {parcel: change for parcel, at, change in sorted(changes) if at <= time_or(page["through"], -inf)}
            true = sorted(parcel for parcel, change in last.items() if change == "insert")
            self.expect(sorted(page["parcels"]) == true, "W2",
                        "the current tuples are not those that hold", self.at(page), page["through"], set(page["parcels"]) ^ set(true))
        for page in self.of["current refused"]:
            self.expect(page["status"] in UNKNOWN, "W2", "the current tuples were refused", self.at(page), page["status"], page["reply"])
        self.times = times_by(self.history.stored["scan"], lambda scan: scan.parcel)
        self.scans = {scan[:3] for scan in self.history.stored["scan"] if (scan.route, scan.status) == ("R1", "out")}
        for ask in self.of["room's question"]:
            self.question(ask)

    def changes(self) -> dict[tuple, Truth]:
        """On a tie the insert wins, so only a deletion must know of its own millisecond."""
        actions, holding, rows = defaultdict(set), set(), {}
        for fact in self.history.stored["customs"]:
            actions[fact.at, fact.parcel].add(fact.action)
        for (at, parcel), done in sorted(actions.items()):
            if ("hold" in done) != (parcel in holding):
                holding ^= {parcel}
                needs = needing(of_every_depot("customs", at)) + needing(of_every_depot("customs", at - 1)) * ("hold" in done)
                rows[parcel, at, "insert" if "hold" in done else "delete"] = Truth(at, needs)
        return rows

    def rows(self, shape: str, start: float, through: float) -> set[tuple]:
        if shape == "unseen":
            return {row for row in self.scans if start < row[2] + WAIT_MS <= through and not any_within(self.times[row[0]], row[2], row[2] + WAIT_MS)}
        return {row for row in self.scans if start < row[2] <= through and (shape == "seen" or not any_within(self.times[row[0]], row[2], through))}

    def question(self, ask: Entry) -> None:
        asked, promise = ask["query"], "W4" if "partial" in ask["query"] else "W3"
        where, last = (self.at(ask), ask["shape"], asked, "through", ask["through"], "at", ask["node"]), ask["lines"][-1] if ask["lines"] else {}
        status = last["error"]["status"] if "error" in last else ask["status"]
        self.expect(status in (200, *UNKNOWN), f"F5 {promise}", "a good question was refused for good", *where, ask["problem"] or last)
        if ask["status"] != 200:
            return
        through, answers = int(ask["through"]) if ask["through"] else -inf, [line for line in ask["lines"] if "row" in line]
        self.expect(asked.get("as_of", "closed") in ("closed", through), "W3", "a question has another time than was asked for", *where)
        true, given = self.rows(ask["shape"], asked.get("start", -inf), through), Counter(tuple(line["row"].values()) for line in answers)
        self.expect(true >= given.keys() and len(given) == len(answers), f"B2 {promise}",
                    "a question got a false answer, or one twice", *where, sorted(given.keys() - true)[:3])
        for line in answers:
            self.expect(line["seal"].get("as_of") == (through if promise == "W3" else None), "B5 W3",
                        "a seal does not show the question's as_of", *where, line["seal"])
            needed = {"seen": -inf, "last_seen": through, "unseen": line["row"]["at"] + WAIT_MS}[ask["shape"]]
            early = [depot for depot in self.history.awaited(needed, ALL) if self.history.heard(depot, "scan", needed) > ask["t"]]
            self.expect(not early, f"B4 {promise}", "a question's answer came before a close that it needs", *where, line["row"], early)
        unreached = last.get("unreached", ())
        if last.get("done") or unreached and ask["shape"] == "seen":
            lacking = [row for row in true - given.keys() if row[1] not in unreached]
            self.expect(not lacking, f"Q1 {promise}", "a question ended without an answer of a depot that it reached", *where, last, lacking[:3])
        if unreached:
            self.expect(promise == "W4" and last["done"] is False, "W4", "a question says done, or was not partial, and names unreached depots", *where, last)
