"""Judges the writers and readers of `late_facts.py`."""
from collections import defaultdict
from math import inf

from history import UNKNOWN, time_or
from judge import Judge
from late_facts import WAIT_MS, WINDOW_MS
from model import ALL, LATENESS_MS, bucket


def answers_of(shape, facts, lateness):
    """`facts` has each fact's time for `progress`. Gives each row's least `progress`, and how far it needs the stream to be closed."""
    if shape == "counted":
        groups = defaultdict(int)
        for _, depot, at, _ in facts:
            groups[depot, bucket(at, WINDOW_MS)] += 1
        return {(depot, window, count): (window + WINDOW_MS - 1 + lateness, window + WINDOW_MS - 1) for (depot, window), count in groups.items()}
    outs, rows = defaultdict(list), {}
    for (tag, _, at, kind), time in facts.items():
        outs[tag] += [(at, time)] * (kind == "out")
    for (tag, _, at, kind), time in facts.items():
        partners = [other for then, other in outs[tag] if at < then <= at + WAIT_MS]
        if kind == "in" and shape == "seen":
            rows[tag, at] = (time, None)
        elif kind == "in" and shape == ("paired" if partners else "unpaired"):
            rows[tag, at] = (max(time, min(partners)), None) if partners else (at + WAIT_MS + lateness, at + WAIT_MS)
    return rows


class LateFactJudge(Judge):
    def run(self):
        self.recorded, self.stored = {}, set()
        for audit in self.of["late audit"]:
            for *fact, recorded in audit["facts"]:
                self.expect(self.recorded.setdefault(tuple(fact), recorded) == recorded > fact[2], "F4 D1", "a late fact has two stamps, or an early one", fact)
        for call in self.of["weighed"]:
            if call["status"] not in UNKNOWN:
                self.reply(call, list(map(tuple, call["facts"])), (self.at(call), call["status"], call["reply"], call["facts"]))
        self.expect(self.stored >= set(self.recorded), "F5 D1", "a late fact is kept that was refused", sorted(set(self.recorded) - self.stored)[:3])
        reads = defaultdict(list)
        for read in self.of["late read"]:
            reads[read["name"]].append(read)
        for deploy in self.of["late deploy"]:
            if deploy["status"] in (200, 201):
                self.program(deploy, reads[deploy["name"]])
            else:
                self.expect(deploy["status"] in UNKNOWN or "expired_through" in deploy["reply"], "D2", "a program over late facts was refused", deploy["reply"])

    def reply(self, call, facts, where):
        late = [line for line, fact in enumerate(facts) if fact in self.recorded]
        if call["status"] != 200:
            self.expect(call["status"] == 409 and (call["refuses"] or "expired_through" in call["reply"]), "D1", "late facts were refused unasked", *where)
            return
        self.stored.update(facts)
        self.expect(not call["refuses"] or all(facts[line][3] == "out" for line in late), "D1", "a late fact was kept although it was to be refused", *where)
        if not call["refuses"]:
            too_late = [line for line in late if self.recorded[facts[line]] > facts[line][2] + LATENESS_MS]
            self.expect(call["reply"].get("late", []) == late, "F1 D1", "a reply names other lines as late than are kept as such", *where, late)
            self.expect(call["reply"].get("too_late", []) == too_late, "D1", "a reply names the wrong lines as too late", *where, too_late)

    def true_answers(self, deploy, lateness):
        times = {fact: self.recorded.get(fact, fact[2]) for fact in self.stored if fact[2] >= deploy["query"].get("since", -inf)}
        return answers_of(deploy["shape"], {fact: time for fact, time in times.items() if time <= fact[2] + lateness}, lateness)

    def program(self, deploy, reads):
        """If its lateness was changed, it may give what is true with any of them, and owes what is true with all."""
        changes = [call["lateness"] for call in self.of["lateness changed"] if call["name"] == deploy["name"] and call["status"] in (200, *UNKNOWN)]
        latenesses, start, true = {time_or(deploy["lateness"], LATENESS_MS), *changes}, time_or(deploy["reply"]["start"], -inf), defaultdict(list)
        for lateness in latenesses:
            for row, (stamp, through) in self.true_answers(deploy, lateness).items():
                true[row].append((stamp, {} if through is None else {"weighed": through, **({"weighed_late": through + lateness} if lateness else {})}))
        latest = {row: max(stamp for stamp, _ in ways) for row, ways in true.items()}
        owed = sorted((row for row, ways in true.items() if sum(stamp > start for stamp, _ in ways) == len(latenesses)), key=latest.get, reverse=True)
        have, furthest = set(), -inf
        for read in reads:
            where = (self.at(read), deploy["name"], "with", [deploy["lateness"], *changes], deploy["query"], "at", read["node"])
            for event, moment, data in read["events"]:
                if event == "answer":
                    have.add(row := tuple(data["row"].values()))
                    if self.expect(row in latest, "B2 D2", "a false answer about late facts", *where, row):
                        self.expect(latest[row] > start, "A13 D3", "an answer about late facts was final before the start", *where, row, true[row])
                        self.needs(data["seal"]["needs"], [needs for _, needs in true[row]], moment, (*where, row))
                elif event in ("progress", "expired"):
                    lacking = []
                    while owed and latest[owed[-1]] <= data["through"]:
                        lacking += [(row, latest[row]) for row in [owed.pop()] if row not in have and event == "progress"]
                    self.expect(not lacking, "A1 D2 D3", "progress came without an answer about late facts", *where, data["through"], lacking[:3])
                    furthest = max(furthest, data["through"])
        self.expect(furthest >= self.end, "H2 D3", "progress over late facts did not reach the last close", deploy["name"], furthest, "<", self.end)

    def needs(self, needs, expected, moment, where):
        self.expect({need["stream"]: need["through"] for need in needs} in expected, "A7 D3", "an answer about late facts has the wrong needs", *where, needs)
        for need in needs:
            depots = self.history.awaited(need["through"], ALL if need["depots"] == ALL else set(need["depots"]))
            # No close names `dispatch` alone, so its closes are those of all streams.
            early = [depot for depot in depots if self.history.closed(depot, "dispatch", need["through"]) > moment]
            self.expect(not early, "B4 A6 D3", "an answer came while a late fact could still have changed it", *where, early)
