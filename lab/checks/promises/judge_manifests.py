"""Holds what was found off site against what the programs of `manifests.py` need."""
from collections import Counter
from math import inf

from judge import Judge
from manifests import MARKED, WAIT_MS
from model import bucket

NEWS_MS = 10000  # for a depot to hear of a removal, once nothing is wrong


class ManifestJudge(Judge):
    def run(self):
        calls = [call for call in self.of["manifests"] if call["status"] == 200]
        self.facts = [fact for call in calls for fact in call["facts"]]
        self.listed = {fact["tag"] for fact in self.of_kind("fragile") if int(fact["remark"][-2]) % 2 == 0}
        self.rows()
        needed = self.listed | {fact[column] for fact in self.of_kind("sent") for column in ("tag", "label")} | {fact["label"] for fact in self.of_kind("taken")}
        start = min((call["start"] for call in self.of["manifest deploy"] if call["name"] == "passing"), default=inf)
        removed = max((call["t"] for call in self.of["manifest delete"] if call["name"] == "passing"), default=inf)
        heard = min((healed["t"] for healed in self.of["healed"] if healed["begun"] > removed), default=inf) + NEWS_MS
        offered = {fact["extra"]: call["sent"] for call in reversed(self.of["manifests"]) for fact in call["facts"] if fact["kind"] == "fragile" and fact["at"] > start}
        too_late = {extra for extra, sent in offered.items() if sent > heard}
        needed |= offered.keys() - too_late
        of_needed_facts = {fact[column] for fact in self.facts for column in MARKED if any(fact[other] in needed for other in MARKED)}
        # The tap has compressed bytes too, whose scraps can spell a mark that nobody sent.
        sent = {fact[column] for call in self.of["manifests"] for fact in call["facts"] for column in MARKED}
        for searched in self.of["searched"]:
            needless = set(searched["marks"]) & sent - needed
            for values, finding in ((needless & too_late, "a value left its depot for a program that had been removed"),
                                    (needless & of_needed_facts - too_late, "a column that no program needs left its depot"),
                                    (needless - of_needed_facts - too_late, "a fact that no program needs left its depot")):
                self.expect(not values, "B6", finding, searched["path"], len(values), sorted(values)[:3])
            if searched["path"] == "tap.txt":
                self.expect(self.listed and self.listed <= set(searched["marks"]), "harness", "the search does not see what has to leave")

    def of_kind(self, kind):
        return [fact for fact in self.facts if fact["kind"] == kind]

    def rows(self):
        """A program that sent nothing would pass the search."""
        taken = self.of_kind("taken")
        counts = Counter((fact["depot"], bucket(fact["at"], 2000)) for fact in self.facts)
        true = {"listed": {(tag,) for tag in self.listed}, "counted": {(*key, count) for key, count in counts.items()},
                "unmatched": {(fact["tag"],) for fact in self.of_kind("sent")
                              if not any(other["label"] == fact["label"] and fact["at"] < other["at"] <= fact["at"] + WAIT_MS for other in taken)}}
        pages = {call["name"]: call["reply"] for call in self.of["manifest rows"]}
        for name, rows in true.items():
            given = {tuple(answer["row"].values()) for answer in pages[name].get("answers", ())}
            self.expect(given == rows, "B2 H2", "a program that reads manifests has other rows than it should", name, sorted(given ^ rows)[:3])
