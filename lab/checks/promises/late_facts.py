"""Writers whose facts often come after their close, to a stream that the schema lets be late, and programs that count more or fewer of those."""
import http.client
import itertools
import json
import time

import subscription
import traffic
from fleet import now, until
from model import LATENESS_MS

WAIT_MS, WINDOW_MS = 1500, 1000
PROGRAMS = {
    "seen": """.decl out(tag: symbol, at: time)
               out(g, t) :- weighed{tag: g, at: t, kind: "in"}.""",
    "paired": f""".decl out(tag: symbol, at: time)
                  out(g, t) :- weighed(g, _, t, "in"), weighed(g, _, u, "out"), t < u, u <= t + {WAIT_MS}.""",
    "unpaired": f""".decl out(tag: symbol, at: time)
                    out(g, t) :- weighed(g, _, t, "in"), !{{ weighed(g, _, u, "out"), t < u, u <= t + {WAIT_MS} }}.""",
    "counted": f""".decl out(depot: symbol, window: time, facts: number)
                   out(d, w, n) :- weighed{{depot: d, at: t}}, w = bucket(t, {WINDOW_MS}),
                                   n = count : {{ weighed{{depot: d, at: u}}, w <= u, u < w + {WINDOW_MS} }}.""",
}


def source_of(shape, lateness):
    return f"{PROGRAMS[shape]}\n.output out\n" + ("" if lateness is None else f".late weighed {lateness}ms\n")


class LateFacts:
    def __init__(self, run):
        self.run, self.fleet, self.serials, self.ins = run, run.fleet, itertools.count(), []
        self.sources, self.progress, self.readers, self.is_over = {}, {}, [], False

    def begin(self):
        for shape, lateness in itertools.product(PROGRAMS, (None, 500, 0)):
            self.deploy(shape, lateness, start=self.run.begin)
        return [self.run.spawn(self.write, depot) for depot in self.run.depots[:-1]] + [self.run.spawn(self.meddle)]

    def deploy(self, shape, lateness, **query):
        name = f"late_{shape}_{next(self.serials)}"
        source = source_of(shape, lateness)
        path = f"/v1/programs/{name}?" + "&".join(f"{key}={value}" for key, value in query.items())
        reply = self.run.insist("late deploy", self.fleet.tallies, "PUT", path, source, name=name, shape=shape, lateness=lateness, query=query)
        if reply.status in (200, 201):
            self.sources[name] = source
            self.readers.append(self.run.spawn(self.read, name))

    def meddle(self):
        """Programs begin in the middle of history, are replaced by rules that mean the same or with another lateness, and change lanes."""
        run, rng = self.run, self.run.random("late programs")
        while not run.winding_down.wait(rng.uniform(1, 3)):
            act, name = rng.choice(("start", "since", "replace", "lateness", "priority")), rng.choice(sorted(self.sources))
            node, path = rng.choice(self.fleet.tallies), f"/v1/programs/{name}"
            if act == "replace":
                run.call("late change", node, "PUT", path + "?replace=true", self.sources[name].replace(":- ", f":- {next(self.serials)} >= 0, "), name=name)
            elif act == "lateness":
                lateness = rng.choice((0, 500, 4000))
                run.call("lateness changed", node, "PUT", path + "?replace=true", source_of(name.split("_")[1], lateness), name=name, lateness=lateness)
            elif act == "priority":
                run.call("late change", node, "PUT", path + "/priority", {"priority": rng.choice(("normal", "critical", "background"))}, name=name)
            else:
                moment = max(run.begin + 1, traffic.near_grid(rng, run.clock() - rng.randrange(8000)))
                self.deploy(rng.choice(sorted(PROGRAMS)), rng.choice((None, None, 500, 4000)), local_work=rng.choice(("depots", "shards")), **{act: moment})

    def write(self, depot):
        run, rng = self.run, self.run.random("late writer " + depot)
        while not run.winding_down.wait(rng.uniform(0.1, 0.5)):
            close = now() - run.allowance if run.scenario.wall else run.scanners[depot].closed or 0
            ages = [rng.choice((-900, -400, 0, 500, 1000, LATENESS_MS, 3000, 5000)) + rng.randint(-2, 1) for _ in range(rng.randint(1, 5))]
            facts, refuses = [self.fact(rng, depot, max(run.begin + 1, close - age)) for age in ages], rng.random() < 0.1
            body = "\n".join(json.dumps(dict(zip(("tag", "depot", "at", "kind"), fact))) for fact in facts)
            reply = run.insist("weighed", self.fleet.site(depot), "POST", "/v1/facts/weighed" + "?late=refuse" * refuses, body, facts=facts, refuses=refuses)
            if reply.status == 200 and rng.random() < 0.3:
                self.audit(depot)
        until(lambda: self.audit(depot), 60, 0.5)

    def fact(self, rng, depot, at):
        if self.ins and rng.random() < 0.5:
            return [rng.choice(self.ins[-15:]), depot, at, "out"]
        self.ins.append(tag := f"W{next(self.serials)}")
        return [tag, depot, at, "in"]

    def audit(self, depot):
        """Only this tells when a fact was recorded, so it is done often enough to see each before it expires."""
        for node in self.fleet.site(depot):
            if (reply := self.fleet.call(node, "GET", "/v1/facts/weighed_late")).status == 200:
                self.run.record.note("late audit", depot=depot, facts=[list(json.loads(line).values()) for line in reply.text.splitlines()])
                return True
        return False

    def read(self, name):
        rng, cursor = self.run.random("reader " + name), None
        while not self.is_over and not self.run.given_up.is_set():
            node, seen, status = rng.choice(self.fleet.tallies), [], 0
            link = self.fleet.connect(node, 3)
            try:
                link.request("GET", f"/v1/programs/{name}/answers", None, {**self.fleet.authorization(), **({"Last-Event-ID": cursor} if cursor else {})})
                wire, reply = link.sock, link.getresponse()
                status = reply.status
                for event, moved, data in subscription.events(reply, wire, time.time() + rng.uniform(1, 6)) if status == 200 else ():
                    seen.append([event, now(), data])
                    cursor = moved or cursor
                    if event == "progress":
                        self.progress[name] = data["through"]
            except (OSError, http.client.HTTPException):
                pass
            link.close()
            self.run.record.note("late read", name=name, node=node, status=status, events=seen)
            time.sleep(0.3)

    def last_look(self, end, seconds):
        until(lambda: all(self.progress.get(name, -1) >= end for name in self.sources), seconds)
        self.is_over = True
        for thread in self.readers:
            thread.join()
        for name in self.sources:
            self.run.insist("late versions", self.fleet.tallies, "GET", f"/v1/programs/{name}/versions", name=name)
            self.run.insist("late delete", self.fleet.tallies, "DELETE", f"/v1/programs/{name}")
