"""Judges the writers and readers of `late_facts.py`."""
import re
from collections import defaultdict
from math import inf

from history import UNKNOWN, time_or
from judge import Judge
from late_facts import WAIT_MS, WINDOW_MS, source_of
from model import ALL, LATENESS_MS, bucket


def answers_of(shape, facts, lateness):
    """`facts` has each fact's time for `progress`. Gives that of each row's first and last derivation, and how far it needs the stream to be closed."""
    if shape == "counted":
        groups = defaultdict(int)
        for _, depot, at, _ in facts:
            groups[depot, bucket(at, WINDOW_MS)] += 1
        return {(depot, window, count): (*[window + WINDOW_MS - 1 + lateness] * 2, window + WINDOW_MS - 1) for (depot, window), count in groups.items()}
    outs, rows = defaultdict(list), {}
    for (tag, _, at, kind), time in facts.items():
        outs[tag] += [(at, time)] * (kind == "out")
    for (tag, _, at, kind), time in facts.items():
        partners = [other for then, other in outs[tag] if at < then <= at + WAIT_MS]
        if kind == "in" and shape == "seen":
            rows[tag, at] = (time, time, None)
        elif kind == "in" and shape == ("paired" if partners else "unpaired"):
            rows[tag, at] = (max(time, min(partners)), max(time, *partners), None) if partners else (*[at + WAIT_MS + lateness] * 2, at + WAIT_MS)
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

    def stretches(self, deploy):
        """Each version's lateness, and the times between which it may decide a row. Those of two versions overlap by the longest wait."""
        sent = [call["lateness"] for call in self.of["lateness changed"] if call["name"] == deploy["name"] and call["status"] in (200, *UNKNOWN)]
        of_source = {source_of(deploy["shape"], lateness): time_or(lateness, LATENESS_MS) for lateness in (deploy["lateness"], *sent)}
        listings = [call["reply"]["versions"] for call in self.of["late versions"] if call["name"] == deploy["name"] and call["status"] == 200]
        if len(of_source) == 1 or not listings:
            return [(lateness, -inf, inf) for lateness in of_source.values()]
        starts = [time_or(version["from"], -inf) for version in listings[0][1:]]
        wait = max(WAIT_MS, WINDOW_MS) + max(of_source.values())
        latenesses = [of_source[re.sub(r"\d+ >= 0, ", "", version["source"])] for version in listings[0]]
        return [(lateness, start - wait, end) for lateness, start, end in zip(latenesses, [-inf, *starts], [*starts, inf])]

    def program(self, deploy, reads):
        """It may give a row that is true for any version that may decide it, and owes one that is true for all of those."""
        stretches, start, true = self.stretches(deploy), time_or(deploy["reply"]["start"], -inf), defaultdict(list)
        for lateness, first, last in stretches:
            for row, (stamp, again, through) in self.true_answers(deploy, lateness).items():
                if first <= row[1] <= last:
                    needs = {} if through is None else {"weighed": through, **({"weighed_late": through + lateness} if lateness else {})}
                    true[row].append((stamp, again, needs))
        latest = {row: max(stamp for stamp, _, _ in ways) for row, ways in true.items()}
        deciders = {row: sum(first <= row[1] <= last for _, first, last in stretches) for row in true}
        owed = sorted((row for row, ways in true.items() if sum(stamp > start for stamp, _, _ in ways) == deciders[row]), key=latest.get, reverse=True)
        have, furthest = set(), -inf
        for read in reads:
            where = (self.at(read), deploy["name"], "with", stretches, deploy["query"], "at", read["node"])
            for event, moment, data in read["events"]:
                if event == "answer":
                    have.add(row := tuple(data["row"].values()))
                    if self.expect(row in latest, "B2 D2", "a false answer about late facts", *where, row):
                        is_due = any(again > start for _, again, _ in true[row])
                        self.expect(is_due, "A13 D3", "an answer about late facts was final before the start", *where, row, true[row])
                        self.needs(data["seal"]["needs"], [needs for _, _, needs in true[row]], moment, (*where, row))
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
