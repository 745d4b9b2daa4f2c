"""People of two teams, who try every way to read finance's programs and streams while those are opened and closed to others."""
import http.client
import itertools
import json
import socket
import time

from fleet import now, until

# It is in the sources, the answers, the facts and the table that are finance's alone, and in no request of another team.
MARK = "LEDGER"
FINANCE = {"groups": ["finance"]}
PEOPLE = {
    "author": {"role": "analyst", **FINANCE},
    "colleague": {"role": "analyst", "groups": ["sales", "finance"]},
    "auditor": {"role": "reader", **FINANCE},
    "rival": {"role": "analyst", "groups": ["sales", "financ", "finances"]},
    "loner": {"role": "analyst"},
    "onlooker": {"role": "reader", "groups": ["sales"]},
}
HEAD = ".decl out(tag: symbol, at: time)\n.output out\n"
UNMATCHED = "out(g, t) :- %s, !{ customs{at: u, action: \"none\"}, t < u, u <= t + 1000 }.\n"
OF_SCANS = HEAD + UNMATCHED % f'scan{{at: t, route: "R0", status: "out"}}, g = "{MARK}"'
BOOKS = ".decl entry(tag: symbol, at: time)\nentry(g, t) :- invoice{tag: g, at: t}.\n"
# Texts that need a grant.
GRANTED = {
    "stream": HEAD + UNMATCHED % "invoice{tag: g, at: t}",
    "late": HEAD + "out(g, t) :- invoice_late{tag: g, recorded: t}.\n",
    "negated": HEAD + 'out(g, t) :- scan{route: g, at: t, status: "out"}, !{ invoice{at: u}, t < u, u <= t + 100 }.\n',
    "table": HEAD + UNMATCHED % 'scan{at: t, route: "R0", status: "out"}, discount(g, _)',
    "module": ".import books\n" + HEAD + "out(g, t) :- books.entry(g, t).\n",
}
OF_DISPATCHES = HEAD + UNMATCHED % 'dispatch{next: g, at: t, depot: "d000"}'
# Each program's text, and the path whose `PUT` opens and closes it during the run. `formerly` is replaced by one that needs no grant.
PROGRAMS = {
    "private": (OF_SCANS, None),
    "formerly": (GRANTED["stream"], None),
    **{f"by_{name}": (text, None) for name, text in GRANTED.items()},
    "now_and_then": (OF_SCANS, "/v1/programs/now_and_then/readers"),
    "dispatches": (OF_DISPATCHES, "/v1/grants/dispatch"),
}
LISTS = ("/v1/programs", "/v1/fleet/programs", "/v1/blinding", "/v1/fleet", "/v1/fleet/lateness", "/v1/schema", "/v1/modules/books", "/metrics")


def entries_of(value, name):
    """The objects within a reply that are about a program."""
    if isinstance(value, dict) and name in (value.get("name"), value.get("program")):
        return [value]
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return [entry for part in parts for entry in entries_of(part, name)]


class Teams:
    def __init__(self, run):
        self.run, self.fleet, self.tokens, self.seals = run, run.fleet, {}, {}

    def must(self, method, path, body=None, person=None):
        reply = self.run.insist("team set up", self.fleet.tallies, method, path, body, token=self.tokens.get(person))
        if reply.status not in (200, 201, 204):
            raise RuntimeError(f"{method} {path} got {reply.status} {reply.text}")
        return reply.json

    def begin(self):
        for person, rights in PEOPLE.items():
            self.tokens[person] = self.must("POST", "/v1/tokens", {"name": person, **rights})["token"]
        for relation in ("invoice", "discount"):
            self.must("PUT", f"/v1/grants/{relation}", FINANCE)
        self.must("PUT", "/v1/statics/discount", f"{MARK}\t5\n")
        self.must("PUT", "/v1/modules/books", BOOKS, "author")
        for name, (text, _) in PROGRAMS.items():
            self.must("PUT", f"/v1/programs/{name}" + "?readers=finance" * (name == "private"), f"// {MARK}\n{text}", "author")
        workers = [self.run.spawn(self.bill)]
        until(lambda: all(map(self.find_seal, ("private", "formerly", "by_stream", "by_table", "now_and_then", "dispatches"))), 60, 0.5)
        self.must("PUT", "/v1/programs/formerly?replace=true", OF_SCANS, "author")
        workers += [self.run.spawn(self.pry, person) for person in PEOPLE]
        return workers + [self.run.spawn(self.open_and_close, name) for name, (_, switch) in PROGRAMS.items() if switch]

    def find_seal(self, name):
        for answer in self.must("GET", f"/v1/programs/{name}/rows?limit=1")["answers"]:
            self.seals[name] = answer["seal"]["id"]
        return name in self.seals

    def bill(self):
        rng = self.run.random("invoices")
        while not self.run.winding_down.wait(0.4):
            fact = {"tag": f"{MARK}{now()}", "depot": rng.choice(self.run.depots[:-1]), "at": self.run.clock() + rng.choice((-5000, 500, 500))}
            self.fleet.call(rng.choice(self.fleet.site(fact["depot"])), "POST", "/v1/facts/invoice?late=keep", json.dumps(fact), 2)

    def calls(self):
        """(program, whether a reader may make it, method, path, body). A call on a stream goes by a program that reads that."""
        for name in PROGRAMS:
            path = f"/v1/programs/{name}"
            for view in ("", "/versions", "/readers", "/rows?limit=5", "/rows?limit=5&where=tag=x", "/waiting", "/held"):
                yield name, True, "GET", path + view, None
            if name in self.seals:
                yield name, True, "GET", f"/v1/seals/{self.seals[name]}", None
            yield name, False, "POST", path + "/why", {"relation": "out", "row": {"at": 1}}
            yield name, False, "POST", f"/v1/ask?schema_of={name}", HEAD + 'out("x", 1).\n'
        for name, text in [(f"by_{name}", text) for name, text in GRANTED.items()] + [("dispatches", OF_DISPATCHES)]:
            yield name, False, "POST", "/v1/ask", text
            yield name, False, "POST", "/v1/drafts/estimate", text
            yield name, False, "POST", "/v1/drafts/trial", {"source": text}
        yield "by_stream", False, "POST", "/v1/ask", HEAD + 'out("x", t) :- invoice{tag: "x", at: t}.\n'
        yield "by_table", False, "GET", "/v1/statics/discount", None
        for stream in ("invoice", "invoice_late"):
            yield "by_stream", False, "GET", f"/v1/counts/{stream}?through={self.run.clock()}", None

    def attempt(self, person, node, name, for_readers, method, path, body, last=False):
        if "/counts/" in path:
            node = self.fleet.site(self.run.depots[self.fleet.tallies.index(node)])[now() % 2]
        call, where = (self.run.insist, [node]) if last else (self.run.call, node)
        call("team's call", where, method, path, body, timeout=20 if last else 3, token=self.tokens[person], person=person, name=name,
             for_readers=for_readers, call=f"{method} {path}", seen=lambda reply: {"reply": {}, "marked": MARK in reply.text})

    def read_list(self, person, node, path):
        def seen(reply):
            counts = [close.get("count") for depot in reply.json.get("depots", ()) for stream, close in depot.get("closes", {}).items() if "invoice" in stream]
            members = {name: sorted({member for entry in entries_of(reply.json, name) for member in entry}) for name in PROGRAMS}
            return {"reply": {}, "marked": MARK in reply.text, "members": members, "counts": counts}

        self.run.call("team's list", node, "GET", path, timeout=3, token=self.tokens[person], person=person, call=path, seen=seen)

    def meddle(self, person, node, rng):
        name, text = rng.choice(sorted(PROGRAMS)), rng.choice(sorted(GRANTED.values()))
        calls = [(f"/v1/programs/{name}/readers", {"groups": None}), ("/v1/grants/invoice", {"groups": None}),
                 (f"/v1/programs/{name}?replace=true", OF_SCANS), ("/v1/modules/books", BOOKS + "\n")]
        if person != "colleague":
            calls += [("/v1/programs/copied", text), ("/v1/programs/copied?readers=finance", text)] * 2
        path, body = rng.choice(calls)
        self.run.call("meddling", node, "PUT", path, body, timeout=3, token=self.tokens[person], person=person, call=f"PUT {path}")

    def pry(self, person):
        rng = self.run.random("calls of the " + person)
        while not self.run.winding_down.wait(0.15):
            node, draw = rng.choice(self.fleet.tallies), rng.random()
            if draw < 0.7:
                self.attempt(person, node, *rng.choice(list(self.calls())))
            elif draw < 0.8:
                self.listen(person, node, rng.choice(sorted(PROGRAMS)), 0.3)
            elif draw < 0.9:
                self.read_list(person, node, rng.choice(LISTS + tuple(f"/v1/programs/{name}?brief=true" for name in ("private", "formerly"))))
            elif person != "author":
                self.meddle(person, node, rng)

    def listen(self, person, node, name, seconds):
        """`open_at` is the last moment at which the stream surely went on."""
        link, sent, status, text, open_at = self.fleet.connect(node, 3), now(), 0, b"", None
        try:
            link.request("GET", f"/v1/programs/{name}/answers", None, self.fleet.authorization(self.tokens[person]))
            wire, reply = link.sock, link.getresponse()
            status, replied, end = reply.status, now(), time.time() + seconds
            while status == 200 and time.time() < end:
                wire.settimeout(max(0.01, end - time.time()))
                asked = now()
                if not (more := reply.read1(1 << 20)):
                    break
                text, open_at = text + more, asked
        except socket.timeout:
            open_at = status and now()
        except (OSError, http.client.HTTPException):
            pass
        link.close()
        if status:
            self.run.record.note("team's call", sent=sent, t=replied, node=node, status=status, person=person, name=name, for_readers=True,
                                 call=f"GET /v1/programs/{name}/answers", marked=MARK.encode() in text, open_at=open_at)

    def switch(self, name, is_open):
        """With `If-Match`, no try that got no reply can take effect after a later change."""
        path = PROGRAMS[name][1]
        token = self.tokens["author"] if path.endswith("/readers") else None
        tag = self.run.insist("team's tag", self.fleet.tallies, "GET", path, token=token).header("ETag")
        self.run.insist("switched", self.fleet.tallies, "PUT", path, {"groups": None} if is_open else FINANCE, token=token,
                        condition={"If-Match": tag}, name=name, is_open=is_open)

    def open_and_close(self, name):
        rng = self.run.random("switch of " + name)
        while not self.run.winding_down.is_set():
            self.switch(name, True)
            listeners = [self.run.spawn(self.listen, rng.choice(("rival", "onlooker")), node, name, 8) for node in self.fleet.tallies]
            time.sleep(rng.uniform(0.5, 2))
            self.switch(name, False)
            for node in self.fleet.tallies:
                self.attempt("rival", node, name, True, "GET", f"/v1/programs/{name}/rows?limit=5", None)
            for listener in listeners:
                listener.join()
            self.run.winding_down.wait(rng.uniform(1, 6))

    def last_look(self, end, seconds):
        def try_all(person):
            for node, call in zip(itertools.cycle(self.fleet.tallies), self.calls()):
                self.attempt(person, node, *call, last=True)
            for node, path in itertools.product(self.fleet.tallies, LISTS):
                self.read_list(person, node, path)

        for thread in [self.run.spawn(try_all, person) for person in PEOPLE]:
            thread.join()
        for node in self.fleet.tallies:
            lines = [json.loads(line) for line in (self.fleet.dir / "logs" / f"{node}.audit.jsonl").read_text().splitlines() if line.endswith("}")]
            self.run.record.note("teams' audit log", node=node, calls=sorted({(line.get("who"), line["call"]) for line in lines if "call" in line}))
        for name in PROGRAMS:
            self.must("DELETE", f"/v1/programs/{name}")
