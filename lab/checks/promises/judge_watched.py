"""Holds the programs of `watched.py` against the rows that a model gives them."""
import bisect
from collections import defaultdict
from collections.abc import Mapping, Sequence
from math import inf
from typing import Any, NamedTuple

from history import UNKNOWN, time_or
from judge import Judge, need_of
from model import ALL

Entry = dict[str, Any]
OFFICE = frozenset(["office"])


class Truth(NamedTuple):
    stamp: int  # the least `progress` that covers the row
    needs: Sequence[frozenset]  # the labels that are right, each a set of (stream, through, depots)


class WatchedJudge(Judge):
    def watch(self, truths: Mapping[str, Mapping[tuple, Truth]], promises: str, look_back: int, clocks: Mapping[tuple[str, str], Sequence[int]]) -> None:
        """`promises` are those of the feature that the programs use. `clocks` are those of each site's facts of each stream."""
        self.promises, names, retain = promises, set(), self.history.setting["retain"]
        for deploy in self.of["watched deploy"]:
            if deploy["shape"] in truths and deploy["status"] in (200, 201):
                names.add(deploy["name"])
                self.program(deploy, truths[deploy["shape"]])
            elif deploy["shape"] in truths and deploy["status"] not in UNKNOWN:
                gone = max(time_or(deploy["reply"].get(member), -inf) for member in ("expired_through", "purged_through"))
                self.expect(retain and gone >= deploy["query"]["start"] - look_back, f"R2 {promises}",
                            "a good program was refused", self.at(deploy), deploy["name"], deploy["reply"])
        for call in self.of["watched change"]:
            if call["name"] in names:
                has_expired = retain and call["status"] == 422 and {"expired_through", "purged_through"} & set(call["reply"])
                self.expect(call["status"] in (200, 409, *UNKNOWN) or has_expired, f"F5 {promises}",
                            "a good change was refused", self.at(call), call["name"], call["reply"])
        for call in self.of["watched seal"]:
            if call["name"] in names and not (retain and call["status"] == 410):
                self.marks(call, clocks)

    def program(self, deploy: Entry, true: Mapping[tuple, Truth]) -> None:
        start, subscribers = time_or(deploy["reply"]["start"], -inf), defaultdict(list)
        self.expect(deploy["query"].get("start") in (None, start), "A13", "a program has another start than was asked for", deploy["name"], start)
        for connection in self.connections[deploy["name"]]:
            subscribers[connection["subscriber"]].append(connection)
        owed = sorted((truth.stamp, row) for row, truth in true.items() if truth.stamp > start)
        for connections in subscribers.values():
            self.follow(connections, true, start, owed)
        self.expect(subscribers, f"H2 {self.promises}", "no node served a program", deploy["name"])

    def follow(self, connections: list[Entry], true: Mapping[tuple, Truth], start: float, owed: list[tuple[int, tuple]]) -> None:
        have, checked, furthest = set(), 0, -inf
        for connection in connections:
            who, here = (connection["program"], connection["subscriber"], "at", connection["node"]), set()
            self.expect(connection["status"] in (200, 503), "A3 P2", "a subscription was refused", self.at(connection), *who, connection["status"])
            for event in connection["events"]:
                where = (self.at(event), *who)
                if event["kind"] == "answer":
                    row = tuple(event["row"].values())
                    self.expect(row not in here, f"A2 {self.promises}", "an answer came twice on a connection", *where, row)
                    here.add(row)
                    have.add(row)
                    if self.expect(row in true, f"B2 {self.promises}", "a false answer", *where, row):
                        self.expect(true[row].stamp > start, f"A13 {self.promises}", "an answer was final before the start", *where, row, start)
                        self.seal(event, true[row], (*where, row, event["seal"]))
                elif event["kind"] in ("progress", "expired"):
                    due = bisect.bisect_left(owed, (event["through"] + 1,))
                    if event["kind"] == "progress":
                        lacking = [(stamp, row) for stamp, row in owed[checked:due] if row not in have]
                        self.expect(not lacking, f"B2 A1 {self.promises}",
                                    "progress came without an answer that it covers", *where, event["through"], len(lacking), lacking[:3])
                        furthest = max(furthest, event["through"])
                    else:
                        kept = self.history.setting["retain_answers"]
                        self.expect(kept and event["through"] <= self.history.furthest_close(event["t"]) - kept, "R3",
                                    "answers expired too soon", *where, event["through"])
                    checked = max(checked, due)
                elif event["kind"] == "suspended":
                    were_emptied = any(fault["what"] == "empty" and len(fault["targets"]) > 1 and fault["begun"] < event["t"] for fault in self.of["fault"])
                    self.expect(were_emptied and "state is lost" in event["reason"], f"P8 {self.promises}",
                                "an ordinary program was suspended", *where, event["reason"])
        self.expect(furthest >= self.end, f"B8 H2 {self.promises}", "progress did not reach the last close", *who, furthest, "<", self.end)

    def seal(self, answer: Entry, truth: Truth, where: tuple) -> None:
        needs = frozenset(need_of(answer["seal"]))
        self.expect(answer["final"] is True and needs in truth.needs, f"B5 B7 A7 {self.promises}", "an answer has the wrong needs", *where, truth.needs)
        moment, last = self.last_heard(needs)
        self.expect(moment <= answer["t"], f"B4 A6 {self.promises}", "an answer came before a close that it needs", *where, last)
        self.labels[answer["seal"].get("id")] = self.closes_in(needs)

    def marks(self, call: Entry, clocks: Mapping[tuple[str, str], Sequence[int]]) -> None:
        where = (self.at(call), call["name"], call["node"], call["seal"], call["status"])
        marks = {(mark["depot"], mark["stream"]): mark for mark in call["reply"].get("marks", ())}
        short = [key for key, through in self.labels.get(call["seal"], {}).items() if key not in marks or marks[key]["through"] < through]
        self.expect(marks and not short, f"B5 A8 {self.promises}", "evidence does not cover the need", *where, short)
        for key, mark in marks.items():
            true = bisect.bisect_right(clocks.get(key, ()), mark["through"])
            self.expect(mark["count"] == true, f"B8 A8 {self.promises}", "a mark does not have the exact count", *where, mark, "held:", true)


def needing(*needs: tuple[str, int, Any]) -> list[frozenset]:
    return [frozenset(needs)]


def of_every_depot(stream: str, through: int) -> tuple[str, int, Any]:
    return stream, through, ALL


def of_the_office(reference: str, read_at: int) -> tuple[str, int, Any]:
    return reference, read_at - 1, OFFICE
