"""Judges the people of `teams.py`. Like a revocation (S6), a new restriction binds a node once that can have heard of it."""
import re
from math import inf

from history import UNKNOWN
from judge import Judge
from teams import PEOPLE, PROGRAMS

SHOWN_TO_ALL = {"name", "author"}
STREAM_ENDS_MS = 1000 + 1500  # the promised second, and time for a busy machine


def is_in_finance(call):
    return "finance" in PEOPLE[call["person"]].get("groups", ())


class TeamJudge(Judge):
    def run(self):
        for call in self.of["switched"]:
            self.expect(call["status"] in UNKNOWN + (200,), "T1 T2", "a good change of who may read was refused", self.at(call), call["name"], call["reply"])
        for call in self.of["meddling"]:
            if call["status"] not in UNKNOWN:
                self.expect(call["status"] == 403, "S5 T1 T2", "a change that needs other rights did not get 403", *self.where(call))
        logged = {(log["node"], *line) for log in self.of["teams' audit log"] for line in log["calls"]}
        for call in self.of["team's call"]:
            if call["status"] not in UNKNOWN:
                self.reading(call, logged)
        for call in self.of["team's list"]:
            if call["status"] not in UNKNOWN and not is_in_finance(call):
                self.listing(call)
        for name in PROGRAMS if self.of["teams' audit log"] else ():
            shown = any(call["marked"] for call in self.of["team's call"] if (call["name"], call["person"]) == (name, "auditor"))
            self.expect(shown, "T1 T2", "a reader of the team was shown nothing of its program", name)

    def where(self, call):
        return self.at(call), call["node"], call["person"], call["call"], call["status"]

    def heard(self, switch, node):
        """The node that confirmed it knows at once. So do the others, unless they are in trouble, and then once that has healed."""
        if node == switch["node"] or self.is_calm(switch["t"]) and not self.faults_between(switch["sent"], switch["t"] + 1000):
            return switch["t"]
        return min((healed["t"] for healed in self.of["healed"] if healed["t"] > switch["t"]), default=inf)

    def is_open(self, name, call):
        """None if it changed during the call, or the node need not know yet."""
        if not PROGRAMS[name][1]:
            return False
        switches = [switch for switch in self.of["switched"] if switch["name"] == name and switch["sent"] <= call["t"]]
        if not switches:
            return True
        last = switches[-1]
        forgot = any(fault["what"] in ("old", "empty") and call["node"] in fault["targets"] for fault in self.faults_between(last["sent"], call["t"]))
        is_known = last["status"] == 200 and self.heard(last, call["node"]) <= call["sent"] and (not forgot or self.is_calm(call["sent"]))
        return last["is_open"] if is_known else None

    def reading(self, call, logged):
        name, promise = call["name"], "T1" if call["name"] in ("private", "now_and_then") else "T2"
        is_open = self.is_open(name, call)
        if PEOPLE[call["person"]]["role"] == "reader" and not call["for_readers"]:
            self.expect(call["status"] == 403, "S5", "a reader made an analyst's call", *self.where(call))
        elif is_in_finance(call) or is_open:
            self.expect(call["status"] == 200, promise, "somebody who may read was refused", *self.where(call))
        elif is_open is False:
            self.expect(call["status"] == 403 and not call["marked"], promise, "somebody of another team was not refused", *self.where(call))
        if call["status"] == 200 and name == "private":
            noted = re.sub(r"=[^&]*", "=...", call["call"]) if call["call"].startswith("GET") else call["call"]
            self.expect((call["node"], call["person"], noted) in logged, "T4", "a restricted program's read is not in the audit log", *self.where(call))
        if call.get("open_at") and not is_in_finance(call):
            self.stream(call)

    def stream(self, call):
        for switch in self.of["switched"]:
            if switch["name"] == call["name"] and switch["status"] == 200 and not switch["is_open"] and call["t"] < switch["t"]:
                due = self.heard(switch, call["node"]) + STREAM_ENDS_MS
                was_paused = any(fault["what"] == "pause" and call["node"] in fault["targets"] for fault in self.faults_between(switch["t"], due))
                if not was_paused and (call["open_at"] <= due or self.is_open(call["name"], {**call, "sent": due - STREAM_ENDS_MS, "t": due}) is False):
                    self.expect(call["open_at"] <= due, "T3", "a stream went on after it was forbidden", *self.where(call), self.at(switch))
                return

    def listing(self, call):
        self.expect(not call["marked"], "T1 T2", "a list shows another team's text or values", *self.where(call))
        self.expect(not any(call["counts"]), "T2", "a list shows how many facts another team's stream has", *self.where(call))
        for name, members in call["members"].items():
            # The fleet's views are shown as the node knows them, so only what was always closed is sure to be.
            if not PROGRAMS[name][1]:
                self.expect(set(members) <= SHOWN_TO_ALL, "T1 T2", "a list shows more of another team's program than its name and author",
                            *self.where(call), name, members)
