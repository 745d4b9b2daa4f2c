"""Checks of replies that `judge.py` would take however little they said: refusals, empty lists, and the times that the fleet chooses."""
from collections import Counter, defaultdict
from math import inf

import model
from history import LONGEST_WAIT_MS, UNKNOWN, time_or
from judge import Judge

FAR_AHEAD_MS = 600_000


class ReplyJudge(Judge):
    def run(self):
        self.alert = self.history.programs["alert"]
        self.wait = self.alert.timeline.pieces[0].k
        self.scans = defaultdict(list)
        for fact, acknowledged in self.history.stored["scan"].items():
            self.scans[fact.parcel].append((fact, acknowledged))
        for check in (self.conflicts, self.refused_questions, self.times_of_questions, self.deciding_facts, self.held_rows, self.whole_pages, self.same_versions,
                      self.honest_progress, self.expired_answers, self.last_calls):
            check()

    def conflicts(self):
        """A 409 must name a later time, which some fact, close or version explains."""
        sent = sorted([(call["sent"], max(fact[2] for fact in call["facts"])) for call in self.of["facts"]]
                      + [(call["sent"], call["through"]) for call in self.of["close"] if call["through"] < model.FOR_EVER]
                      + [(call["sent"], time_or(call["query"].get("start"), -inf)) for call in self.of["deploy"]]
                      + [(call["sent"], time_or(call["start"], -inf)) for kind in ("replace", "restore", "table") for call in self.of[kind] if self.may_have_acted(call)])
        for call in self.of["replace"] + self.of["restore"] + self.of["table"]:
            if call["status"] == 409:
                earliest, where = call["reply"].get("earliest"), (self.at(call), call["kind"], call["start"], call["reply"].get("detail"))
                if not self.expect(earliest is not None and earliest > time_or(call["start"], -inf), "V2 V4", "a change got 409 with no later time that would do", *where):
                    continue
                furthest = max([time for moment, time in sent if moment <= call["t"]] + [call["t"]] * self.history.wall, default=0)
                if earliest > furthest + 1000:
                    furthest = max(furthest, self.furthest_need_of_the_departed(call, furthest + LONGEST_WAIT_MS))
                if not self.of["produced"] and not self.of["ingested"]:  # those facts and closes are noted only afterwards
                    self.expect(earliest <= furthest + 1000, "V2", "a change got 409 for a time that nothing has reached", *where, furthest)
                if call["start"] is None:
                    self.expect(earliest > (call["sent"] if self.history.wall else 0) + FAR_AHEAD_MS, "V2", "a change with no time got 409", *where)

    def furthest_need_of_the_departed(self, call, limit):
        """A row that waits only for depots that have left comes at once, with a need that lies up to a whole wait ahead."""
        departed = {close["depot"] for close in self.of["close"] if close["through"] == model.FOR_EVER and close["sent"] <= call["t"]}
        if not departed:
            return -inf
        program = self.history.programs.get(call.get("program"))
        if not program or not program.timeline or program.deleted_at < inf:
            return limit  # a table heeds questions too, and a deleted program's last versions may not have been listed
        timeline = program.timeline
        return max((found.stamp for piece in timeline.pieces for row in timeline.rows(piece).values() for found in row
                    if found.needs and found.stamp <= limit and all(depot in departed for depot, _ in self.closes_in(found.needs))), default=-inf)

    def refused_questions(self):
        errors = [(ask, ask["lines"][-1]["error"]) for ask in self.of["ask"] if "error" in ask["lines"][-1]]
        for ask, problem in errors + [(ask, ask["reply"]) for ask in self.of["ask refused"]]:
            expired = problem["status"] == 422 and self.history.setting["retain"] and "expired" in problem["detail"]
            self.expect(problem["status"] in UNKNOWN or expired, "F5 Q1", "a good question was refused for good", self.at(ask), ask["shape"], ask["query"], problem)

    def least_close(self, moment):
        """How far every depot had surely closed every stream."""
        history = self.history
        if history.wall:
            return max((event["through"] for connection in self.connections["alert"] for event in connection["events"]
                        if event["kind"] == "progress" and event["t"] < moment and event["through"] > self.alert.timeline.start), default=-inf)
        return min(max([joined] + [through for through, when in history.closes_confirmed[depot, "dispatch"] if when < moment]) for depot, joined in history.joined_at.items())

    def times_of_questions(self):
        for ask in self.of["ask"]:
            question, where = ask["lines"][0].get("question"), (self.at(ask), ask["shape"], ask["query"], "at", ask["node"])
            rows = Counter(tuple(line["row"].values()) for line in ask["lines"] if "row" in line)
            self.expect(max(rows.values(), default=1) == 1, "A2 Q1", "a question gave an answer twice", *where, rows.most_common(1))
            if question and "through" not in ask["query"] and ask["lines"][-1].get("done"):
                least = self.least_close(ask["sent"])
                self.expect(time_or(question["through"], -inf) >= least, "Q1", "a question with no `through` was done short of the least close", *where, question["through"], "<", least)
            if question and self.history.setting["retain"]:
                self.expect(ask["query"].items() <= question.items(), "Q1 R2", "a question has other times than were asked for", *where, question["start"], question["through"])

    def witnesses(self, parcel, at):
        return [(fact, acknowledged) for fact, acknowledged in self.scans[parcel] if at < fact.at <= at + self.wait]

    def deciding_facts(self):
        for call in self.of["why"]:
            if call["status"] == 200:
                reply, (parcel, depot, at) = call["reply"], call["scan"][:3]
                shown, witnesses = {(fact["parcel"], fact["depot"], fact["at"]) for fact in reply["facts"]}, self.witnesses(parcel, at)
                deciding = {"refuted": {fact[:3] for fact, _ in witnesses}, "no candidate": set()}.get(reply["verdict"], {(parcel, depot, at)})
                where = (self.at(call), call["node"], call["scan"][:5], reply["verdict"], sorted(shown), reply["awaits"], reply.get("unreachable"))
                # A node that fails meanwhile leaves the tree `incomplete`. In a calm fleet nothing excuses that.
                was_cut_short = reply.get("incomplete") and not (self.is_calm(call["sent"]) and self.is_calm(call["t"]))
                may_show_none = reply["verdict"] == "no candidate" or reply.get("unreachable") or self.history.setting["retain"] or was_cut_short
                self.expect(shown <= deciding and (shown or may_show_none), "Q3", "why does not show the deciding facts", *where)
                if reply["verdict"] == "waiting":
                    known = [fact for fact, acknowledged in witnesses if acknowledged < call["sent"] and fact.depot not in reply.get("unreachable", ())]
                    self.expect(not known or depot in reply.get("unreachable", ()), "Q3", "why overlooked a fact that was acknowledged before the call", *where, known[:1])
                    self.expect(reply["awaits"] or reply.get("unreachable"), "Q3", "why says that a row waits, and not for whom", *where)

    def held_rows(self):
        history = self.history
        for call in self.of["held"]:
            for held in call["reply"].get("held", ()):
                parcel, _, at = self.alert.row(held["row"])
                refuting = [fact for fact, _ in self.witnesses(parcel, at) if fact.depot not in held["awaits"]]
                self.expect(not refuting, "A10", "held lists a row that a depot which it does not await has refuted", self.at(call), held, refuting[:1])
                if history.heard(call["silent"], "scan", at + self.wait) > call["t"]:
                    self.expect(call["silent"] in held["awaits"], "A10", "a held row does not await the silent depot", self.at(call), held)
        for watch in self.of["held watched"]:
            replies = [call["reply"] for call in self.of["held"] if watch["begun"] <= call["sent"] and call["t"] <= watch["t"]]
            if not any(reply.get("incomplete") for reply in replies):
                listed = {self.alert.row(held["row"]) for reply in replies for held in reply.get("held", ())}
                lacking = [row for stamp, row in self.alert.timeline.owed if stamp <= watch["after"] and row[1] != watch["silent"] and row not in listed
                           and history.heard(watch["silent"], "scan", stamp) >= watch["t"] and not self.may_lie_in_kafka(row, watch)]
                self.expect(not lacking, "A10", "held lacks a row that waits only for the silent depot", self.at(watch), watch["silent"], len(lacking), lacking[:3])

    def may_lie_in_kafka(self, row, watch):
        """A scan that was written to Kafka is surely at its depot only once that has closed so far."""
        _, depot, at = row
        closes = [behind["through"] for call in self.of["waiting"] if watch["begun"] - 10000 <= call["t"] <= watch["begun"]
                  for behind in call["reply"].get("depots", ()) if behind["depot"] == depot]
        return " C1" in self.fed_by(depot) and any(time_or(through, -inf) < at for through in closes)

    def whole_pages(self):
        """Pages are read once every node's stream has reached the end."""
        for page in self.of["page refused"]:
            self.expect(page["status"] in UNKNOWN, "A3 A11", "a page was refused", self.at(page), page["program"], page["status"], page["reply"])
        for pages in self.of["pages"]:
            if not self.cannot_be_resumed(self.history.programs[pages["program"]]):
                self.expect(time_or(pages["through"], -inf) >= self.end, "A11", "the last page is behind the node's stream", pages["program"], pages["through"], "<", self.end)

    def same_versions(self):
        for name, program in self.history.programs.items():
            versions = defaultdict(dict)
            for connection in self.connections[name]:
                for event in connection["events"] if connection["role"] == "last" else ():
                    if event["kind"] == "answer":
                        versions[program.row(event["row"])][connection["node"]] = event.get("version")
            if versions:
                differing = [(row, found) for row, found in versions.items() if not self.is_streamed_by_the_later(program, row, found)]
                self.expect(not differing, "B2 V1", "in the end, nodes differ in the version of an answer", name, len(differing), differing[:2])

    def is_streamed_by_the_later(self, program, row, numbers):
        """A row that needs no close does not wait for the earlier versions, so a node may have it from the later one first."""
        later = [program.versions.get(number) for number in sorted(set(numbers.values()))[1:]]
        return all(version and any(not way.needs for way in program.timeline.derivations(row, version.after, version.through, catch_up=False))
                   for version in later)

    def honest_progress(self):
        """These programs read every depot's scans, so a `progress` that has passed a silent one was a guess, even if no answer was lost by it."""
        for name in ("alert", "stream", "local"):
            start = self.history.programs[name].timeline.start
            for event in (event for connection in self.connections[name] for event in connection["events"] if event["kind"] == "progress" and event["through"] > start):
                early = [depot for depot in self.history.awaited(event["through"], model.ALL) if self.history.heard(depot, "scan", event["through"]) > event["t"]]
                self.expect(not early, "B8 A1", "progress passed a time that a depot had not closed", self.at(event), name, event["through"], early)

    def expired_answers(self):
        for name in ("alert", "stream", "local") if self.history.setting["retain_answers"] else ():
            program = self.history.programs[name]
            stamps = {row: stamp for stamp, row in program.timeline.owed}
            for connection in self.connections[name]:
                expired = -inf
                for event in connection["events"]:
                    if event["kind"] == "expired":
                        expired = event["through"]
                    elif event["kind"] == "answer" and expired > -inf:
                        self.expect(stamps.get(program.row(event["row"]), inf) > expired, "R3", "an answer was sent after it had expired", self.at(event), name, event["row"], expired)

    def last_calls(self):
        for call in self.of["last call"]:
            self.expect(call["succeeded"], "H1", "a call did not succeed in a minute, with nothing wrong", self.at(call), call["what"])
        for call in self.of["question's seal"]:
            self.expect(call["status"] == 410, "Q2", "the seal of a question outlives it", self.at(call), call["node"], call["seal"], call["status"], call["reply"].get("detail"))
        for holiday in self.of["holiday"]:
            self.expect(holiday["is_confirmed"], "F13 H1", "a depot was not told in 30 s that it may be switched off, with nothing wrong", self.at(holiday), holiday["depot"])
