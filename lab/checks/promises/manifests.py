"""Facts whose every value is unique, and programs that need only some of them, so that a search shows just what has left a depot."""
import itertools
import json
import re

from fleet import until

WAIT_MS = 3000
KINDS = ("fragile", "sent", "sent", "idle")
MARKED = ("tag", "label", "remark", "extra")
# Marks end in a letter, since RocksDB makes keys up for its index: between "…6z" and "…8z" it writes "…7".
MARK = re.compile(rb"MF(?:tag|label|remark|extra)\d{6}z")
# The first tests `remark` and the third counts it, which a depot can do alone. Only `passing` reads `extra`.
PROGRAMS = {
    "listed": """.decl out(tag: symbol)
                 out(g) :- manifest{tag: g, kind: "fragile", remark: m}, match(".*[02468]z", m).""",
    "unmatched": f""".decl out(tag: symbol)
                     out(g) :- manifest{{tag: g, at: t, kind: "sent", label: l}}, !{{ manifest{{label: l, kind: "taken", at: u}}, t < u, u <= t + {WAIT_MS} }}.""",
    "counted": """.decl out(depot: symbol, window: time, remarks: number)
                  .decl on(remark: symbol, depot: symbol, window: time)
                  on(m, d, w) :- manifest{remark: m, depot: d, at: t}, w = bucket(t, 2000).
                  out(d, w, n) :- on(_, d, w), n = count : { on(_, d, w) }.""",
    "passing": """.decl out(extra: symbol)
                  out(e) :- manifest{extra: e, kind: "fragile"}.""",
}


def marks_in(text):
    return sorted({mark.decode() for mark in MARK.findall(text)})


class Manifests:
    def __init__(self, run):
        self.run, self.fleet, self.serials, self.labels = run, run.fleet, itertools.count(), []

    def begin(self):
        for name in ("listed", "unmatched", "counted"):
            self.deploy(name, self.run.begin)
        return [self.run.spawn(self.write, depot) for depot in self.run.depots[:-1]] + [self.run.spawn(self.pass_through)]

    def deploy(self, name, start):
        self.run.insist("manifest deploy", self.fleet.tallies, "PUT", f"/v1/programs/{name}?start={start}&local_work=depots", PROGRAMS[name] + "\n.output out\n", name=name, start=start)

    def remove(self, name):
        self.run.insist("manifest delete", self.fleet.tallies, "DELETE", f"/v1/programs/{name}", name=name)

    def pass_through(self):
        """One program runs for a fifth of the time, so there are facts from before its start and after its removal."""
        run = self.run
        until(lambda: run.share_done() > 0.2, run.seconds)
        self.deploy("passing", run.clock())
        until(lambda: run.share_done() > 0.4, run.seconds)
        self.remove("passing")

    def write(self, depot):
        run, rng = self.run, self.run.random("manifests " + depot)
        while not run.winding_down.wait(rng.uniform(0.1, 0.4)):
            with run.scanners[depot].at_work:  # it closes nothing meanwhile
                facts = [self.fact(rng, depot, kind) for kind in rng.choices(KINDS + ("taken",) * bool(self.labels), k=4)]
                run.insist("manifests", self.fleet.site(depot), "POST", "/v1/facts/manifest", "\n".join(map(json.dumps, facts)), facts=facts)

    def fact(self, rng, depot, kind):
        serial = next(self.serials)
        fact = {"depot": depot, "at": self.run.clock() + 1, "kind": kind, **{column: f"MF{column}{serial:06}z" for column in MARKED}}
        if kind == "taken":
            fact["label"] = rng.choice(self.labels[-40:])
        elif kind == "sent":
            self.labels.append(fact["label"])
        return fact

    def last_look(self, end, seconds):
        for name in ("listed", "unmatched", "counted"):
            path = f"/v1/programs/{name}/rows?limit=10000"
            until(lambda: (self.fleet.call(self.fleet.tallies[0], "GET", path).json.get("through") or 0) >= end, seconds, 0.5)
            self.run.insist("manifest rows", self.fleet.tallies[:1], "GET", path, name=name)
            self.remove(name)
