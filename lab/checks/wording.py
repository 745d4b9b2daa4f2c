"""Holds the newer calls to the words of the interface, on a few fixed facts, and `why` to every program's model."""
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients import Subscriber, change
from fleet import call, until
from judge import acknowledged
from lanes import spread
from model import HOUR, PROGRAMS, RELATION, Model
from revisions import EVERYDAY
from timeline import final_at

SEEN = '.decl out(parcel: symbol, at: time, by: symbol) .output out out(p, t, "%s") :- scan{parcel: p, at: t}.'
ZONED = ".decl out(parcel: symbol, region: symbol) .output out out(p, r) :- scan{parcel: p, depot: d}, region(d, r), p != \"\"."
LISTED = ".decl out(depot: symbol, region: symbol) .output out out(d, r) :- region(d, r)."
GONE = """.decl out(parcel: symbol, region: symbol) .output out
    out(p, r) :- scan{parcel: p, depot: d, at: t}, region(d, r), !{ scan{parcel: p, at: u}, t < u, u <= t + 1000 }."""


class Script:
    def __init__(self, t):
        self.t, self.f, self.followers = t, t.fleet, {}

    def expect(self, status, method, path, body=None, admin=False):
        reply = change(self.t, method, path, body, admin)
        self.t.probe("api", reply.status == status, f"{method} {path} got {reply.status}, not {status}: {reply.body[:400]}")
        return reply

    def scan(self, parcel, at, depot="d000"):
        fact = {"parcel": parcel, "depot": depot, "at": at, "route": "R0", "status": "arrive", "due": 0, "signer": ""}
        assert until(lambda: self.f.ask(f"{depot}-a", "POST", "/v1/facts/scan", fact).status == 200, 20)

    def close(self, through, *depots):
        for depot in depots or self.t.named:
            assert until(lambda: self.f.ask(f"{depot}-a", "POST", "/v1/close", {"through": through}).status == 200, 20)

    def deploy(self, name, text, query=""):
        self.expect(201, "PUT", f"/v1/programs/{name}{query}", text)
        # They must not hang up by themselves, and a stream may be silent for up to 15 s.
        self.followers[name] = [Subscriber(self.t, name, node, patience=15) for node in self.f.tallies]

    def has(self, name, through, *rows):
        """Each row ends with its version. Once `progress` is that far, every node has given just these, each once."""
        for s in self.followers[name]:
            given = lambda: sorted((*data["row"].values(), data["version"]) for kind, _, data in s.events if kind == "answer")
            until(lambda: s.progress >= through and given() == sorted(rows), 10)
            self.t.probe("api", given() == sorted(rows), f"{name} at {s.node} has {given()} at {s.progress}, not {sorted(rows)}")

    def asks(self, query, text, *rows):
        lines = [json.loads(line) for line in self.expect(200, "POST", f"/v1/ask{query}", text).body.splitlines()]
        got = sorted(tuple(line.get("row", {}).values()) for line in lines[:-1])
        last = {name: value for name, value in lines[-1].items() if name != "waiting"}
        self.t.probe("api", got == sorted(rows) and last == {"done": True}, f"ask{query} {text} gave {got} {lines[-1]}, not {rows}")

    def why(self, name, row, verdict, awaits=()):
        reply = self.expect(200, "POST", f"/v1/programs/{name}/why", {"relation": "out", "row": row}).json
        self.t.probe("api", (reply.get("verdict"), reply.get("awaits")) == (verdict, list(awaits)), f"why {name} {row} is not {verdict}: {reply}")


def splits(t):
    t.found(2, "--proxy", "--tallies", 2)
    s, t.standing = Script(t), ()
    s.asks("", SEEN % "a")
    for name, text in (("seen", SEEN % "a"), ("zoned", ZONED), ("listed", LISTED), ("gone", GONE)):
        s.deploy(name, text)
    s.scan("A", 100)
    s.scan("B", 200)
    s.has("seen", -1, ("A", 100, "a", 1), ("B", 200, "a", 1))
    s.expect(409, "PUT", "/v1/programs/seen?replace=true&start=199", SEEN % "b")
    s.expect(409, "PUT", "/v1/programs/seen", SEEN % "b")
    s.expect(422, "PUT", "/v1/programs/seen?replace=true&start=300", ZONED)
    s.expect(409, "PUT", "/v1/statics/region?from=199", "d000\teast\n", admin=True)
    s.expect(403, "PUT", "/v1/statics/region?from=300", "d000\teast\n")
    s.expect(400, "PUT", "/v1/statics/region?from=300", "d000\n", admin=True)
    start = s.expect(200, "PUT", "/v1/programs/seen?replace=true", SEEN % "b").json.get("start")
    t.probe("api", start == 200, f"the earliest time is 200, not {start}")
    s.expect(200, "PUT", "/v1/programs/seen?replace=true&start=200", SEEN % "b")

    # What is under way in a slow network must not show in the split.
    t.fleet.network(cut=["d001"])
    for parcel, at in (("C", 150), ("D", 200), ("E", 201), ("F", 300), ("G", 301)):
        s.scan(parcel, at, "d001")
    s.expect(200, "PUT", "/v1/programs/seen?replace=true&start=300", SEEN % "c")
    s.expect(200, "PUT", "/v1/statics/region?from=300", "d000\tnorth\nd001\teast\n", admin=True)
    t.fleet.network()
    s.close(1150, "d000")
    s.close(1100, "d001")
    seen = [("A", 100, "a", 1), ("B", 200, "a", 1), ("C", 150, "a", 1), ("D", 200, "a", 1), ("E", 201, "b", 2), ("F", 300, "b", 2), ("G", 301, "c", 3)]
    s.has("seen", 1100, *seen)
    zoned = [("A", "north", 1), ("B", "north", 1), *((p, "south", 1) for p in "CDEF"), ("G", "east", 2)]
    s.has("zoned", 1100, *zoned)
    s.has("listed", -1, ("d000", "north", 1), ("d001", "south", 1), ("d001", "east", 2))
    s.has("gone", 1100, ("A", "north", 2))
    s.expect(409, "PUT", "/v1/programs/seen?replace=true&start=1099", SEEN % "d")
    s.deploy("later", ZONED)
    s.has("later", 1100, *zoned)
    s.asks("", ZONED, *(row[:2] for row in zoned))
    s.asks("?start=200&through=300", SEEN % "q", ("E", 201, "q"), ("F", 300, "q"))
    s.asks("?through=1099", GONE)
    s.asks("", GONE, ("A", "north"))
    s.asks("", '.decl out(at: time) .output out out(t) :- scan{at: t, signer: "GUESSED"}.')
    audited = b"".join(file.read_bytes() for file in (t.fleet.dir / "logs").glob("*.audit.jsonl"))
    t.probe("private", b"/v1/ask" in audited and b"GUESSED" not in audited, "the audit log names a guess at a private value")
    s.why("gone", {"parcel": "A"}, "derived")
    s.why("gone", {"parcel": "C"}, "waiting", ["d001"])
    s.why("gone", {"parcel": "B"}, "waiting", ["d000", "d001"])
    s.why("gone", {"parcel": "Z"}, "no candidate")
    s.why("seen", {"parcel": "E", "by": "b"}, "derived")
    s.why("seen", {"parcel": "E", "by": "c"}, "no candidate")
    s.why("zoned", {"parcel": "C", "region": "south"}, "derived")
    s.why("zoned", {"parcel": "C", "region": "east"}, "no candidate")
    held = [(*h["row"].values(), h["awaits"]) for h in s.expect(200, "GET", "/v1/programs/gone/held").json["held"]]
    t.probe("api", held == [("C", "east", ["d001"])], f"held is {held}")
    s.scan("B", 1200, "d001")
    s.why("gone", {"parcel": "B", "region": "north"}, "refuted")

    # A row that both versions derive comes once, and a replacement that is set for later survives an earlier table.
    # These rows show no time, so after the edit all of them catch up.
    s.expect(200, "PUT", "/v1/programs/zoned?replace=true&start=5000", ZONED.replace('""', '"J"'))
    s.expect(200, "PUT", "/v1/statics/region?from=2000", "d000\tnorth\nd001\twest\n", admin=True)
    for parcel, at, depot in (("A", 3000, "d000"), ("H", 3000, "d001"), ("J", 6000, "d001"), ("K", 6000, "d001"), ("A", 6000, "d000")):
        s.scan(parcel, at, depot)
    s.close(9000)
    for follower in s.followers["zoned"]:
        until(lambda: follower.progress >= 9000, 10)
        got = sorted(tuple(data["row"].values()) for kind, _, data in follower.events if kind == "answer")
        t.probe("api", got == sorted([row[:2] for row in zoned] + [("B", "east"), *((p, "west") for p in "BCDEFGHK")]), f"zoned has {got}")
        t.probe("api", sum(kind == "open" for kind, _, _ in follower.events) == 1,
                f"a subscriber did not stay connected: {[(kind, round(when)) for kind, when, _ in follower.events]}")
    for depot in t.named:
        book = t.fleet.ask(f"{depot}-b", "GET", "/v1/disclosures", admin=True).json.get("programs", {})
        t.probe("api", all(set(book.get(name, ())) == {"values", "tuples", "bytes"} for name in ("seen", "gone")), f"the ledger is {book}")
        refused = call(t.fleet.known[f"{depot}-a"]["url"], "GET", "/v1/disclosures", t.fleet.config["analyst_token"]).status
        t.probe("api", refused == 403, f"an analyst's look at the ledger got {refused}")

    # Nodes that have lost every answer must still know that `progress` has passed a time.
    t.fleet.network(cut=["d001"])
    t.fleet.kill(*t.fleet.tallies)
    t.fleet.empty(*t.fleet.tallies)
    t.fleet.start(*t.fleet.tallies)
    threading.Timer(12, t.fleet.network).start()
    s.expect(409, "PUT", "/v1/programs/seen?replace=true&start=3000", SEEN % "e")
    s.expect(200, "PUT", "/v1/programs/seen?replace=true&start=9000", SEEN % "e")
    t.record["subscriptions"].clear()  # These programs have no model.


def reasons(t):
    """With the fleet at rest, `why` must call a row derived just if it is final, for every program."""
    t.found(3, "--tallies", 4, "--shards", 2, density=6)
    spread(t, [name for name in PROGRAMS if name != "stragglers"] + EVERYDAY[1::2])
    time.sleep(30)
    for scanner in t.scanners.values():
        scanner.hold()
    closed = max(scanner.sent for scanner in t.scanners.values())
    for scanner in t.scanners.values():
        scanner.close(closed)
    model = Model(acknowledged(t.record["posts"]) | {"scan_late": ()}, t.named, HOUR, None, closed, 0)

    def question(s):
        until(lambda: s.progress >= closed, 30)
        columns = next((list(data["row"]) for kind, _, data in s.events if kind == "answer"), None)
        rows, shape = model.answers(s.name), s.name.split(".")[0]
        covered = {row for row, ways in rows.items() if min(map(final_at, ways)) <= closed}
        # A row is final once its needs are closed, even if it follows from a later fact.
        final = {row for row, ways in rows.items() if any(all(need[1] <= closed for need in needs) for _, needs in ways)}
        sample = random.Random(t.seed).sample(sorted(covered), min(2, len(covered))) + sorted(final - covered)[:1] + sorted(set(rows) - final)[:1]
        for row in sample if columns else ():
            other = (*row[:-1], row[-1] + (1 if isinstance(row[-1], int) else "x"))
            for asked in (dict(zip(columns, row)), dict(zip(columns, other)), dict(zip(columns[:-1] or columns, row))):
                reply = change(t, "POST", f"/v1/programs/{s.name}/why", {"relation": RELATION.get(shape, shape), "row": asked})
                derived, verdict = any(one[:len(asked)] == tuple(asked.values()) for one in final), reply.json.get("verdict")
                pending = tuple(asked.values()) in rows
                fits = verdict in (["derived"] if derived else ["waiting"] if pending else ["waiting", "refuted", "no candidate"])
                fits = fits and bool(reply.json["awaits"]) == (verdict == "waiting")
                t.probe("why", fits, f"why {s.name} {asked}, closed {closed}, {'final' if derived else 'not final'}: {reply.status} {reply.body[:300]}")
                t.tally[f"why {verdict}"] += 1

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(question, list(t.subscribers)))
    t.notes.append(str(dict(t.tally)))
    t.finish()
