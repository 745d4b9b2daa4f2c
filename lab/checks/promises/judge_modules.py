"""Judges the authors and programs of `modules.py`. A call with no reply may make a version at any time, so some versions' texts are unknown."""
import json
from collections import defaultdict
from math import inf

from history import UNKNOWN, time_or
from judge import Judge
from modules import TEXTS


class ModuleJudge(Judge):
    def run(self):
        self.texts, self.confirmed = {}, []
        for call in self.of["module put"] + self.of["module shown"]:
            where = (self.at(call), call["node"], call["module"], call["reply"])
            if call["status"] not in UNKNOWN and self.expect(call["status"] in (200, 201), "M1", "a good call on a module was refused", *where):
                text, version = call.get("source") or call["reply"]["source"], call["reply"]["version"]
                self.expect(self.texts.setdefault((call["module"], version), text) == text, "P1 M1", "one version of a module has two texts", *where)
                self.confirmed.append((call["module"], call["t"], version))
        for call in self.of["module shown"]:
            if call["status"] == 200:
                where, listed = (self.at(call), call["node"], call["reply"]), json.dumps(call["reply"]["dependents"])
                self.expect(call["reply"]["version"] >= self.newest(call["module"], call["sent"]), "P2 M1", "a node shows an old version of a module", *where)
                self.expect(all(f'"{name}"' in listed for name in call.get("importers", ())), "M1", "a module does not list a dependent", *where)
        for rows in self.of["importer rows"]:
            if rows["status"] not in UNKNOWN:
                self.importer(rows["name"], rows["reply"], [call for call in self.of["importer put"] if call["name"] == rows["name"]])

    def newest(self, module, moment):
        return max((version for name, when, version in self.confirmed if name == module and when < moment), default=0)

    def importer(self, name, page, calls):
        pinned, shown = {}, defaultdict(set)
        for call in calls:
            if call["status"] in (200, 201):
                imports, sent = call["reply"]["imports"], call["sent"] if call["replaces"] else calls[0]["sent"]
                self.expect(all(imports[module] >= self.newest(module, sent) for module in TEXTS), "P2 M2", "a program took an old module", self.at(call), name)
                self.expect(pinned.setdefault(call["reply"].get("version", 1), imports) == imports, "M2", "a version's imports changed", self.at(call), name)
            else:
                self.expect(call["status"] in UNKNOWN or call["replaces"], "P4 M2", "a program that imports was refused", self.at(call), name, call["reply"])
        for answer in page.get("answers", ()):
            for module, text in TEXTS.items():
                shown[answer["version"], module].add(text % answer["row"][module])
        for (version, module), texts in shown.items():
            text = self.texts.get((module, pinned.get(version, {}).get(module)), min(texts))
            self.expect(texts == {text}, "M2", "a program ran another text of a module than it is pinned to", name, version, module, texts)
        if pinned:
            start = max(next(call["reply"]["start"] for call in calls if call["status"] in (200, 201)), time_or(page.get("expired_through"), -inf))
            true = {fact.at for fact in self.history.stored["scan"] if fact.status == "arrive" and start < fact.at <= self.end}
            given = {answer["row"]["at"] for answer in page["answers"] if start < answer["row"]["at"] <= self.end}
            self.expect(given == true, "B2 M2", "a program that imports has other rows than it should", name, sorted(given ^ true)[:3])
