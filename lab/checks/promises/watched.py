"""Programs whose meaning never changes, each with a subscriber that roams. `judge_watched.py` holds them against a model's rows."""
from __future__ import annotations

import itertools
import threading
import time
from typing import TYPE_CHECKING, Any

import traffic
from clients import Subscriber
from staff import PRIORITIES, query

if TYPE_CHECKING:
    from scenario import Run

MOST_PROGRAMS = 24


class Watcher(Subscriber):
    def take(self, event: str, data: dict[str, Any], node: str) -> None:
        if event == "progress":
            self.progress = data["through"]
        elif event == "answer" and data["seal"].get("id"):
            self.seals.append(data["seal"]["id"])


class Watched:
    def __init__(self, run: Run, sources: dict[str, str]) -> None:
        self.run, self.fleet, self.sources, self.serials = run, run.fleet, sources, itertools.count()
        self.shapes: dict[str, str] = {}
        self.roamers: dict[str, Watcher] = {}

    def deploy(self, shape: str, **parameters: Any) -> str:
        run, name = self.run, f"{shape}_{next(self.serials)}"
        reply = run.insist("watched deploy", self.fleet.tallies, "PUT", f"/v1/programs/{name}{query(**parameters)}", self.sources[shape],
                           name=name, shape=shape, query=parameters)
        if reply.status in (200, 201):
            self.roamers[name] = self.watcher(name, "roamer")
            self.shapes[name] = shape
            run.spawn(self.roamers[name].roam)
        return name

    def watcher(self, name: str, role: str) -> Watcher:
        watcher = Watcher(self.run, name, role)
        watcher.seals = []
        return watcher

    def meddle(self) -> None:
        """Programs begin in the middle of history, are replaced by rules that mean the same, and change lanes."""
        run, rng = self.run, self.run.random("meddler " + min(self.sources))
        while run.staff.pause(rng, 1, 4):
            act, name, node = rng.choice(("start", "replace", "priority")), rng.choice(sorted(self.shapes)), rng.choice(self.fleet.tallies)
            if act == "replace":
                source = self.sources[self.shapes[name]].replace(":- ", f":- {next(self.serials)} >= 0, ")
                run.call("watched change", node, "PUT", f"/v1/programs/{name}?replace=true", source, name=name)
            elif act == "priority":
                run.call("watched change", node, "PUT", f"/v1/programs/{name}/priority", {"priority": rng.choice(PRIORITIES)}, name=name)
            elif len(self.shapes) < MOST_PROGRAMS:
                start = max(run.begin + 1, traffic.near_grid(rng, run.clock() - rng.randrange(8000)))
                self.deploy(rng.choice(sorted(self.sources)), start=start, local_work=rng.choice((None, "depots", "shards")))

    def last_look(self, end: int, seconds: float) -> None:
        deadline = time.time() + seconds
        threads: list[threading.Thread] = [self.run.spawn(self.read_anew, name, end, deadline) for name in self.shapes]
        for thread in threads:
            thread.join()

    def read_anew(self, name: str, end: int, deadline: float) -> None:
        run, roamer, rng = self.run, self.roamers[name], self.run.random("seals of " + name)
        while not roamer.has_reached(end) and time.time() < deadline:
            time.sleep(0.5)
        roamer.stopped.set()
        deadline += run.rereading_seconds
        for node in self.fleet.tallies:
            last = self.watcher(name, "last")
            last.listen(node, 4, enough=lambda: last.has_reached(end))
            while not last.has_reached(end) and time.time() < deadline:
                last.listen(node, 2, enough=lambda: last.has_reached(end))
            for seal in rng.sample(last.seals[-200:], min(len(last.seals), 2)):
                run.insist("watched seal", [node], "GET", f"/v1/seals/{seal}", name=name, seal=seal)
        run.insist("watched delete", self.fleet.tallies, "DELETE", f"/v1/programs/{name}", name=name)
