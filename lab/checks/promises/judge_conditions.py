"""Judges the rivals of `conditions.py`. A value that is read, or whose change got 2xx, shows that its change was made."""
from collections import defaultdict
from math import inf

from conditions import PATHS
from history import UNKNOWN
from judge import Judge

DONE = (200, 201, 204)


class ConditionJudge(Judge):
    def run(self):
        for thing in PATHS:
            reads = [call for call in self.of["tag read"] if call["thing"] == thing and call["status"] in (200, 404)]
            changes = [call for call in self.of["tagged change"] if call["thing"] == thing]
            self.tags(reads, changes)
            self.winners(reads, changes)
            self.refusals(reads, changes)

    def where(self, call):
        return self.at(call), call["node"], call["thing"], call["status"], "If-Match", call["tag"], "ETag", call["etag"], call.get("value")

    def tags(self, reads, changes):
        values, outdated = {}, defaultdict(lambda: inf)
        for call in changes:
            if call["status"] in DONE and call["value"] is not None:
                outdated[call["tag"]] = min(outdated[call["tag"]], call["t"])
        for call in reads:
            value = values.setdefault(call["etag"], call["found"])
            self.expect(call["etag"] and value == call["found"], "P3", "one tag stands for two values", *self.where(call))
            self.expect(call["sent"] <= outdated[call["etag"]], "P1 P2 P3", "a tag is shown after a confirmed change used it up", *self.where(call))

    def winners(self, reads, changes):
        made = {call["found"] for call in reads} | {call["value"] for call in changes if call["status"] in DONE}
        tries, by_tag = defaultdict(list), {}
        for call in changes:
            if call["value"] is not None:
                tries[call["value"]].append(call)
        for value in sorted(made & tries.keys()):
            first = tries[value][0]
            self.expect(by_tag.setdefault(first["tag"], value) == value, "P3", "two changes were made with one tag", *self.where(first))
            self.expect(any(call["status"] in DONE + UNKNOWN for call in tries[value]), "F5", "a change that was refused was made", *self.where(first))
        for value in sorted({call["found"] for call in reads} - {None}):
            shown = [call for call in reads if call["found"] == value]
            begun, ended = min(call["t"] for call in shown), max(call["sent"] for call in shown)
            between = [call for call in reads if call["found"] != value and begun < call["sent"] and call["t"] < ended]
            self.expect(not between, "P3", "a value came back after another had replaced it", *self.where(shown[-1]), value)

    def refusals(self, reads, changes):
        last_shown = {call["etag"]: call["sent"] for call in sorted(reads, key=lambda call: call["sent"])}
        spans = defaultdict(lambda: (inf, -inf))
        for call in reads:
            spans[call["found"]] = (min(spans[call["found"]][0], call["t"]), max(spans[call["found"]][1], call["sent"]))
        for call in changes:
            if call["status"] in DONE and call["value"] is not None:
                spans[call["value"]] = (min(spans[call["value"]][0], call["t"]), spans[call["value"]][1])
        for call in changes:
            in_force = [value for value, (begun, ended) in spans.items() if value is not None and begun <= call["sent"] and call["t"] < ended]
            if call["status"] in (404, 412):  # 404 is for replacing a program that has been removed
                self.expect(last_shown[call["tag"]] <= call["t"], "F5 P3", "a current tag was refused", *self.where(call))
                self.expect(call["value"] not in in_force, "F5 P3", "the retry of a change that is in force was refused", *self.where(call))
            elif call["status"] in DONE:
                self.expect(in_force in ([], [call["value"]]), "P3", "a change was confirmed while another value stayed in force", *self.where(call), in_force)
            else:
                self.expect(call["status"] in UNKNOWN, "F5 P3", "a change with a tag was refused for another reason", *self.where(call), call["reply"])
