"""Two authors who race to change two modules, and programs whose answers show which texts of those they run."""
import itertools

from fleet import until

BASE = '.decl arrival(depot: symbol, at: time)\narrival(d, t) :- scan{depot: d, at: t, status: "arrive"}.\n'
TEXTS = {
    "marks": ".decl mark(serial: number)\nmark(%d).\n",
    "views": ".import base\n.decl marked(at: time, serial: number)\nmarked(t, %d) :- base.arrival(_, t).\n",
}
PROGRAM = """.import marks
.import views
.decl out(at: time, marks: number, views: number)
.output out
out(t, m, v) :- views.marked(t, v), marks.mark(m).
"""


class Modules:
    def __init__(self, run):
        self.run, self.fleet, self.serials, self.names = run, run.fleet, itertools.count(1), []

    def begin(self):
        self.insist("base put", "PUT", "/v1/modules/base", BASE)
        for module in TEXTS:
            self.put(module)
        return [self.run.spawn(self.revise, author) for author in ("one", "another")] + [self.run.spawn(self.use)]

    def insist(self, kind, *arguments, **members):
        return self.run.insist(kind, self.fleet.tallies, *arguments, **members)

    def put(self, module):
        source = TEXTS[module] % next(self.serials)
        self.insist("module put", "PUT", f"/v1/modules/{module}", source, module=module, source=source)

    def revise(self, author):
        rng = self.run.random("modules of " + author)
        while not self.run.winding_down.wait(rng.uniform(1, 5)):
            self.put(module := rng.choice(sorted(TEXTS)))
            self.run.call("module shown", rng.choice(self.fleet.tallies), "GET", f"/v1/modules/{module}", module=module)

    def use(self):
        run, rng = self.run, self.run.random("importers")
        while not run.winding_down.wait(rng.uniform(1, 3)):
            act = rng.choice(("deploy", "replace", "priority", "priority")) if self.names else "deploy"
            if act == "deploy":
                self.names.append(f"importer{len(self.names)}")
            name = self.names[-1] if act == "deploy" else rng.choice(self.names)
            node, path = rng.choice(self.fleet.tallies), f"/v1/programs/{name}"
            if act == "deploy":
                self.insist("importer put", "PUT", f"{path}?start={run.clock()}", PROGRAM, name=name, replaces=False)
            elif act == "replace":
                run.call("importer put", node, "PUT", path + "?replace=true", PROGRAM, name=name, replaces=True)
            else:
                run.call("importer moved", node, "PUT", path + "/priority", {"priority": rng.choice(("normal", "background"))}, name=name)

    def last_look(self, end, seconds):
        for node, module in itertools.product(self.fleet.tallies, TEXTS):
            self.run.insist("module shown", [node], "GET", f"/v1/modules/{module}", module=module, importers=self.names)
        for name in self.names:
            path = f"/v1/programs/{name}/rows?limit=10000"
            until(lambda: (self.fleet.call(self.fleet.tallies[0], "GET", path).json.get("through") or 0) >= end, seconds / len(self.names), 0.5)
            self.run.insist("importer rows", self.fleet.tallies[:1], "GET", path, name=name)
            self.insist("importer deleted", "DELETE", f"/v1/programs/{name}")
