"""Writers that race each other and the closes, at any member, and give up a call whose outcome they do not know.

The scanners of `clients.py` send one batch at a time, ahead of their own closes, and repeat it until it is answered.
So they cannot show a batch that is stored in part, or a fact that slips in behind a close.
"""
import http.client
import itertools
import json
import random
import socket
import time

import subscription
from fleet import now, until

WINDOW_MS = 500
WRITERS = 3
PATH = "/v1/programs/gates"
PROGRAM = f""".decl passed(tag: symbol, depot: symbol, at: time)
.decl kept(tag: symbol, depot: symbol, at: time, recorded: time)
.decl on_time, too_late(window: time, facts: number)
.output passed
.output kept
.output on_time
.output too_late
passed(g, d, t) :- gate{{tag: g, depot: d, at: t}}.
kept(g, d, t, r) :- gate_late{{tag: g, depot: d, at: t, recorded: r}}.
.decl early, late(tag: symbol, window: time)
early(g, w) :- gate{{tag: g, at: t}}, w = bucket(t, {WINDOW_MS}).
late(g, w) :- gate_late{{tag: g, recorded: r}}, w = bucket(r, {WINDOW_MS}).
on_time(w, n) :- early(_, w), n = count : {{ early(_, w) }}.
too_late(w, n) :- late(_, w), n = count : {{ late(_, w) }}.
"""


class Races:
    def __init__(self, run):
        self.run, self.fleet, self.batches = run, run.fleet, itertools.count()
        self.progress, self.is_over = {}, False

    def begin(self):
        run = self.run
        run.insist("gates deployed", self.fleet.tallies, "PUT", f"{PATH}?start={run.begin}", PROGRAM)
        self.readers = [run.spawn(self.read, "all", {}), run.spawn(self.read, "slow", {}, 6),
                        run.spawn(self.read, "counts", {"relation": "on_time"}),
                        run.spawn(self.read, "one depot", {"relation": "passed", "where": "depot=d001"})]
        return [run.spawn(self.write, depot, number) for depot in run.depots[:-1] for number in range(WRITERS)]

    def write(self, depot, number):
        run, rng = self.run, self.run.random(f"writer {depot} {number}")
        while not run.winding_down.wait(rng.uniform(0, 0.25)):
            edge = now() - run.allowance - 500 if run.scenario.wall else run.scanners[depot].closed or 0
            batch, spread = next(self.batches), rng.choice((0, 3, 300))
            least = max(run.begin + 1, edge + rng.choice((-300, -1, 1, 1, 100, 250, 500, 900)))
            facts = [[f"G{batch}.{line}", depot, least + rng.randint(0, spread)] for line in range(rng.choice((1, 2, 5, 30)))]
            keeps = rng.random() < 0.5
            nodes = rng.sample(self.fleet.site(depot), rng.choice((1, 1, 2)))  # the same batch may go to two nodes at once
            for thread in [run.spawn(self.post, node, batch, facts, keeps, rng.choice((0.004, 0.02, 5, 5, 5))) for node in nodes]:
                thread.join()
            if rng.random() < 0.15:
                time.sleep(0.3)
                self.post(rng.choice(self.fleet.site(depot)), batch, facts, keeps, 5)

    def post(self, node, batch, facts, keeps, timeout):
        body = "\n".join(json.dumps(dict(zip(("tag", "depot", "at"), fact))) for fact in facts)
        self.run.call("race", node, "POST", "/v1/facts/gate" + "?late=keep" * keeps, body, timeout, batch=batch, facts=facts, keeps=keeps)

    def read(self, reader, wanted, dawdle=0):
        """Roams with its cursor. One that dawdles leaves each stream unread for some seconds."""
        rng, cursor = self.run.random("reader " + reader), None
        query = "&".join(f"{key}={value}" for key, value in wanted.items())
        while not self.is_over and not self.run.given_up.is_set():
            node, seen, status = rng.choice(self.fleet.tallies), [], 0
            link = self.fleet.connect(node, 3)
            try:
                link.request("GET", f"{PATH}/answers?{query}", None, {**self.fleet.authorization(), **({"Last-Event-ID": cursor} if cursor else {})})
                wire, reply = link.sock, link.getresponse()
                status = reply.status
                time.sleep(rng.uniform(0, dawdle))
                for event, moved, data in subscription.events(reply, wire, time.time() + rng.uniform(0.3, 4)) if status == 200 else ():
                    seen.append([event, now(), data])
                    cursor = moved or cursor
                    if event == "progress":
                        self.progress[reader] = data["through"]
            except (socket.timeout, OSError, http.client.HTTPException):
                pass
            link.close()
            self.run.record.note("gates read", reader=reader, wanted=wanted, node=node, status=status, events=seen)
            time.sleep(0.05)

    def last_look(self, end, seconds):
        run = self.run
        until(lambda: len(self.progress) == len(self.readers) and min(self.progress.values()) >= end, seconds)
        self.is_over = True
        for thread in self.readers:
            thread.join()
        for depot, stream in itertools.product(run.depots[:-1], ("gate", "gate_late")):
            def audit():
                reply = self.fleet.call(random.choice(self.fleet.site(depot)), "GET", f"/v1/facts/{stream}", timeout=30)
                if reply.status == 200:
                    run.record.note("gate audit", depot=depot, stream=stream, facts=[json.loads(line) for line in reply.text.splitlines()])
                return reply.status == 200

            if not until(audit, 20):
                run.record.note("stuck", what=f"{depot} gives no audit of {stream}")
        run.insist("gates removed", self.fleet.tallies, "DELETE", PATH)

    def clear_away(self):
        """With every program removed, whatever a twin still runs was left behind by one, or by a question."""
        run, tallies = self.run, self.fleet.tallies
        for program in run.insist("programs", tallies, "GET", "/v1/programs").json["programs"]:
            run.insist("cleared away", tallies, "DELETE", f"/v1/programs/{program['name']}")
        until(lambda: all(twin.get("programs") == 0 for twin in self.fleet.call(tallies[0], "GET", "/v1/fleet").json.get("twins", [{}])), 60, 1)
        run.insist("emptied fleet", tallies, "GET", "/v1/fleet")
