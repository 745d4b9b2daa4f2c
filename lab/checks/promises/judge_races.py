"""Judges the writers and readers of `races.py`. What is stored comes from the last audits, which are first held against every reply."""
from collections import Counter, defaultdict
from math import inf

from history import UNKNOWN
from judge import Judge
from model import bucket
from races import WINDOW_MS


class RaceJudge(Judge):
    def run(self):
        self.held = {stream: [fact for audit in self.of["gate audit"] if audit["stream"] == stream for fact in audit["facts"]] for stream in ("gate", "gate_late")}
        self.on_time, self.late = ({(fact["tag"], fact["depot"], fact["at"]): fact for fact in self.held[stream]} for stream in ("gate", "gate_late"))
        self.confirmed = defaultdict(list)
        for close in self.of["close"]:
            if close["status"] == 200 and "streams" not in close:
                self.confirmed[close["depot"]].append((close["t"], close["through"]))
        self.told = sorted((moment, data["through"]) for read in self.of["gates read"] for event, moment, data in read["events"] if event == "progress")
        batches = defaultdict(list)
        for call in self.of["race"]:
            batches[call["batch"]].append(call)
        sent = {tuple(fact) for calls in batches.values() for fact in calls[0]["facts"]}
        twice = [tag for tag, count in Counter(fact["tag"] for facts in self.held.values() for fact in facts).items() if count > 1]
        self.expect(not twice, "F1 F3 F4", "a fact is stored twice, or both on time and late", twice[:3])
        self.expect(sent >= {*self.on_time, *self.late}, "F6", "a fact is stored that nobody sent")
        for calls in batches.values():
            self.batch(calls)
        self.readers()
        for view in self.of["emptied fleet"]:
            left = [twin for twin in view["reply"]["twins"] if twin.get("programs") != 0]
            self.expect(not left, "P4 Q2", "a twin still runs something after every program was removed", left)

    def surely_closed(self, depot, moment):
        """A `progress` of the program shows that every depot has closed both streams that far."""
        return max((through for when, through in self.confirmed[depot] + self.told if when < moment), default=-inf)

    def batch(self, calls):
        facts, keeps = list(map(tuple, calls[0]["facts"])), calls[0]["keeps"]
        depot, where = facts[0][1], (self.at(calls[0]), facts[0], [(call["node"], call["status"], call["reply"].get("late")) for call in calls])
        stored = [fact for fact in facts if fact in self.on_time or fact in self.late]
        late = [line for line, fact in enumerate(facts) if fact in self.late]
        self.expect(len(stored) in (0, len(facts)), "F3", "a request was stored in part", *where, len(stored), "of", len(facts))
        self.expect(keeps or not late, "F4", "a late fact was kept unasked", *where)
        closed = self.surely_closed(depot, min(call["sent"] for call in calls))
        self.expect(not any(fact in self.on_time and fact[2] <= closed for fact in facts), "B4 B8 F4", "a fact was stored behind a close", *where, closed)
        for line in late:
            self.expect(self.late[facts[line]]["recorded"] > max(closed, facts[line][2]), "F4", "a late fact is not stamped above the close", *where, self.late[facts[line]])
        if all(call["status"] == 409 for call in calls):
            self.expect(not stored, "F4 F5", "a batch that was refused is stored", *where)
        for call in calls:
            named = call["reply"].get("late", [])
            if call["status"] == 200:
                self.expect(len(stored) == len(facts) == call["reply"]["acked"], "B1 F1", "an acknowledged fact is gone", *where)
                self.expect(named == late, "F3 F4", "a reply names other lines as late than were kept as such", *where, late)
            elif call["status"] not in UNKNOWN:
                # A close never goes back, so no other attempt can have stored what this one found to be new and late.
                self.expect(call["status"] == 409 and not keeps and named and not stored, "F3 F4 F5", "a batch was refused that is good, or is stored", *where)
                latest = max((facts[line][2] for line in named), default=inf)
                self.expect(named == [line for line, fact in enumerate(facts) if fact[2] <= max(latest, closed if len(calls) == 1 else -inf)], "F4", "a refusal does not name just the late lines", *where)
            for line in named:
                self.expect(self.history.closed(depot, "dispatch", facts[line][2]) <= call["t"], "F4 F12", "a fact was called late before its close was due", *where)

    def true_answers(self):
        """For each answer, the least `progress` that covers it."""
        true = {("passed", *fact): fact[2] for fact in self.on_time}
        true.update({("kept", *fact, late["recorded"]): late["recorded"] for fact, late in self.late.items()})
        for relation, stream, clock in (("on_time", "gate", "at"), ("too_late", "gate_late", "recorded")):
            for window, count in Counter(bucket(fact[clock], WINDOW_MS) for fact in self.held[stream]).items():
                true[relation, window, count] = window + WINDOW_MS - 1
        return true

    def readers(self):
        reads, everything = defaultdict(list), self.true_answers()
        for read in self.of["gates read"]:
            reads[read["reader"]].append(read)
        for reader, connections in reads.items():
            wanted = connections[0]["wanted"]
            true = {row: stamp for row, stamp in everything.items()
                    if wanted.get("relation", row[0]) == row[0] and ("where" not in wanted or wanted["where"] == f"depot={row[2]}")}
            self.reader(connections, true, " A11" * bool(wanted) + " A12" * (reader == "slow"))

    def reader(self, connections, true, also):
        owed, have, furthest = sorted(true, key=true.get, reverse=True), set(), -inf
        for read in connections:
            where, here, progress = (self.at(read), read["reader"], "at", read["node"]), set(), -inf
            self.expect(read["status"] in (200, *UNKNOWN), "A3", "a subscription was refused", *where, read["status"])
            for event, moment, data in read["events"]:
                if event == "answer":
                    row = (data["relation"], *data["row"].values())
                    self.expect(row in true, "B2 B4" + also, "a false answer about racing facts, or one that the filter rules out", *where, row)
                    self.expect(row not in here, "A2", "an answer came twice on a connection", *where, row)
                    here.add(row)
                    have.add(row)
                elif event == "progress":
                    self.expect(data["through"] >= progress, "A2", "progress went back on a connection", *where)
                    progress, lacking = data["through"], []
                    while owed and true[owed[-1]] <= progress:
                        lacking += [row for row in [owed.pop()] if row not in have]
                    self.expect(not lacking, "B2 A1 A3" + also, "progress came without an answer about racing facts", *where, progress, len(lacking), lacking[:3])
                    furthest = max(furthest, progress)
                else:
                    self.expect(False, "P8", "a reader of an ordinary program got another event", *where, event, data)
        self.expect(furthest >= self.end, "B8 H2", "progress did not reach the last close", connections[0]["reader"], furthest, "<", self.end)
