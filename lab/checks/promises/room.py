"""What an operations room asks: which tuples hold, what was true at a time, and what can be known while a depot is silent."""
from __future__ import annotations

import json
import random
import threading
from typing import TYPE_CHECKING, Any

import traffic
from fleet import now, until
from staff import query
from watched import Watched

if TYPE_CHECKING:
    from scenario import Run

WAIT_MS = 3000
STATE = """.state out(parcel: symbol)
.output out
+out(p) @ t :- customs{parcel: p, at: t, action: "hold"}.
-out(p) @ t :- customs{parcel: p, at: t, action: "release"}.
"""
SCANS = '.decl out(parcel: symbol, depot: symbol, at: time)\n.output out\nout(p, d, t) :- scan{parcel: p, depot: d, at: t, route: "R1", status: "out"}'
QUESTIONS = {
    "seen": SCANS + ".",
    "last_seen": SCANS + ", !{ scan{parcel: p, at: u}, u > t }.",
    "unseen": SCANS + f", !{{ scan{{parcel: p, at: u}}, t < u, u <= t + {WAIT_MS} }}.",
}


class Room:
    def __init__(self, run: Run) -> None:
        self.run, self.fleet, self.watched = run, run.fleet, Watched(run, {"in_customs": STATE})

    def open(self) -> None:
        self.name = self.watched.deploy("in_customs", start=self.run.begin - 1000 if self.run.scenario.wall else None)

    def begin(self) -> list[threading.Thread]:
        return [self.run.spawn(self.repeat, work) for work in (self.read_current, self.ask_as_of, self.ask_partly)]

    def repeat(self, work: Any) -> None:
        rng = self.run.random(work.__name__)
        while not self.run.winding_down.wait(rng.uniform(1, 3) * self.run.slowness):
            work(rng)

    def read_current(self, rng: random.Random) -> bool:
        """Each page comes from whichever node."""
        parcels, throughs, after = [], [], ""
        for _ in range(200):
            path = f"/v1/programs/{self.name}/rows?current=true&relation=out&limit={rng.choice((20, 500))}{after}"
            page = self.fleet.call(rng.choice(self.fleet.tallies), "GET", path)
            if page.status != 200:
                self.run.record.note("current refused", status=page.status, reply=page.text[:300])
                return False
            parcels += [answer["row"]["parcel"] for answer in page.json["answers"]]
            throughs.append(page.json.get("through"))
            if not page.json["more"]:
                self.run.record.note("current", parcels=parcels, through=throughs[0])
                return True
            after = "&after=" + page.json["next"]
        return False

    def ask_as_of(self, rng: random.Random) -> bool:
        past = max(self.run.begin + 1, traffic.near_grid(rng, self.run.clock() - rng.randrange(2000, 20000)))
        return self.ask(rng, rng.choice(sorted(QUESTIONS)), as_of=rng.choice(("closed", past)))

    def ask_partly(self, rng: random.Random) -> bool:
        return self.ask(rng, rng.choice(("seen", "unseen")), partial="true", start=max(self.run.begin, self.run.clock() - 20000))

    def ask(self, rng: random.Random, shape: str, **parameters: Any) -> bool:
        sent, node = now(), rng.choice(self.fleet.tallies)
        reply = self.fleet.call(node, "POST", "/v1/ask" + query(**parameters), QUESTIONS[shape], timeout=15 * self.run.slowness)
        lines = [json.loads(line) for line in reply.text.splitlines()] if reply.status == 200 else []
        self.run.record.note("room's question", sent=sent, node=node, shape=shape, query=parameters, status=reply.status, lines=lines,
                             through=reply.header("Tallymark-Through"), problem=None if lines else reply.text[:300])
        return bool(lines and lines[-1].get("done"))

    def last_look(self, end: int, seconds: float) -> None:
        rng = self.run.random("room's last calls")
        for work in (self.read_current, self.ask_as_of, self.ask_partly):
            self.run.record.note("last call", what=work.__name__, succeeded=until(lambda: work(rng), seconds, 1))
        self.watched.last_look(end, seconds)
