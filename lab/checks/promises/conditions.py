"""Rivals who race to change the same things with `If-Match`, and whose old tries arrive again. No two changes set the same value."""
import itertools
import re

from callers import QUIET_PROGRAM

PATHS = {"module": "/v1/modules/contested_module", "program": "/v1/programs/contested", "cap": "/v1/blinding"}
FIRST_VALUE = 77_000_000


def value_in(reply):
    """None if the thing is not there."""
    texts = [reply.json.get("source", "")] + [str(cap["values"]) for cap in reply.json.get("caps", ()) if cap.get("author") == "contested"]
    found = re.search(r"\d{8}", " ".join(texts))
    return int(found[0]) if found else None


def change(thing, value, exists):
    """The method, path and body that set a value, or for None remove the thing."""
    if thing == "cap":
        return "PUT", "/v1/blinding/caps", {"author": "contested", "values": value}
    if value is None:
        return "DELETE", PATHS[thing], None
    if thing == "module":
        return "PUT", PATHS[thing], f".decl mark(serial: number)\nmark({value}).\n"
    return "PUT", PATHS[thing] + "?replace=true" * exists, QUIET_PROGRAM.replace("nowhere", str(value))


class Conditions:
    def __init__(self, run):
        self.run, self.fleet, self.values, self.tries = run, run.fleet, itertools.count(FIRST_VALUE), []

    def begin(self):
        return [self.run.spawn(self.compete, thing, rival) for thing in PATHS for rival in range(2)]

    def call(self, kind, node, thing, request, tag=None, **members):
        return self.run.call(kind, node, *request, timeout=4, condition={"If-Match": tag} if tag else None, thing=thing, tag=tag,
                             seen=lambda reply: {"etag": reply.header("ETag"), "found": value_in(reply)}, **members)

    def look(self, node, thing):
        return self.call("tag read", node, thing, ("GET", PATHS[thing]))

    def compete(self, thing, rival):
        rng = self.run.random(f"rival {rival} for the {thing}")
        while not self.run.winding_down.wait(rng.uniform(0.05, 0.6)):
            reply = self.look(rng.choice(self.fleet.tallies), thing)
            if reply.status in (200, 404) and not self.run.winding_down.wait(rng.choice((0, 0, 0.3))):
                exists = value_in(reply) is not None
                value = None if exists and rng.random() < 0.3 else next(self.values)
                self.tries.append((thing, change(thing, value, exists), reply.header("ETag"), value))
                own = [attempt for attempt in self.tries if attempt[0] == thing]
                for _, request, tag, value in own[-1:] * rng.choice((1, 2)) + [rng.choice(own[-rng.choice((4, len(own))):])]:
                    self.call("tagged change", rng.choice(self.fleet.tallies), thing, request, tag, value=value)

    def last_look(self, end, seconds):
        for node, thing in itertools.product(self.fleet.tallies, PATHS):
            self.look(node, thing)
        self.run.insist("contested program deleted", self.fleet.tallies, "DELETE", PATHS["program"])
