"""Blinded parcel numbers under faults: what is disclosed, the ledgers and the caps, and an analyst who tries to get round them."""
import json
import random
import re
import time
from pathlib import Path

from clients import SECRET, Subscriber, change, deploy, spawn
from fleet import call, until
from lanes import spread
from longlife import havoc, members

PARCEL = re.compile(r"[PE]-?\d+é\d+".encode())
CONTAINER = re.compile(rb'(?<=")C-?\d+-\d+(?=")')
STANDING = ["missing", "worst_depot", "late_per_route", "route_in_trouble", "unseen", "weekly.london"]  # Only the first shows parcels.
CAPS = {"signed": 40, "ann": 300, "eve": 0}
# Each would put the digits of a parcel's number, or a signer, into a number, a time, a need or an error.
DIGITS = 'to_number(split_part(p, "é", 2))'
TRICKS = [f".decl out({columns}) .output out\n{rules}" for columns, rules in [
    ("n: number, at: time", f"out(n, t) :- scan{{parcel: p, at: t}}, n = {DIGITS}."),
    ("n: number, at: time", f"out(n, t) :- scan{{parcel: p, at: t}}, n = count : {{ x = range(0, {DIGITS}) }}."),
    ("n: number, at: time", f"out(n, t) :- scan{{parcel: p, at: t}}, n = range(0, {DIGITS})."),
    ("n: number, at: time", f"out(n, t) :- scan{{parcel: p, at: t}}, n = hop({DIGITS}, 2ms, 1ms)."),
    ("n: number, at: time", f"out(n, t) :- scan{{depot: d, at: t}}, n = median {DIGITS} : {{ scan{{parcel: p, depot: d, at: t}} }}."),
    ("n: number, at: time", f"out(n, t) :- scan{{depot: d, at: t}}, n = max {DIGITS} : {{ scan{{parcel: p, depot: d, at: t}} }}."),
    ("at: time", f"out(t) :- scan{{parcel: p, depot: d, at: t}}, !{{ customs{{depot: d, action: \"x\", at: u}}, u <= t + {DIGITS} }}."),
    ("at: time", f"out(t) :- scan{{parcel: p, at: t}}, !{{ customs{{action: \"x\", at: u}}, u <= t + {DIGITS} }}."),
    ("at: time", "out(t) :- scan{parcel: p, at: t}, !{ customs{depot: p, at: t} }."),
    ("at: time", "out(t) :- scan{signer: s, at: t}, !{ customs{depot: s, at: t} }."),
    ("at: time", 'out(t) :- scan{parcel: p, at: t}, match(cat(p, "(((a{999}){999})"), "a").'),
    ("at: time", 'out(t) :- scan{parcel: p, at: t}, match(cat(p, "((a{40}){20}){1}", "\\\\pL{900}"), "a").'),
    ("at: time", 'out(t) :- scan{parcel: p, at: t}, match(cat(p, "("), "a").'),
    *(("s: symbol, at: time", f"out({term}, t) :- scan{{parcel: p, signer: s, route: r, at: t}}.") for term in (
        "p", "as(p, symbol)", 'if(t > 0, p, "x")', 'if(t < 0, r, p)', "max(p, r)", 'replace(r, "R", p)', "lower(p)", "trim(cat(r, p))",
        f"format_fixed({DIGITS}, 0)", f'format_time({DIGITS} * 1000, "%T")', f"substr(\"0123456789\", {DIGITS} % 10, 1)",
        'if(s = "chief", s, "x")', "upper(s)", 'if(s < "T", "a", "b")', 'to_string(index_of(s, "3"))')),
    ("s: symbol, at: time", "out(p, t) :- scan{depot: d, at: t}, _ = max x : { scan{parcel: p, due: x, depot: d, at: t} }."),
    ("s: symbol, at: time", "out(s, t) :- scan{depot: d, at: t}, _ = max x : { scan{signer: s, due: x, depot: d, at: t} }."),
    ("at: time", f"out(t) :- scan{{parcel: p, depot: d, at: t}}, count : {{ customs{{depot: d, at: u}}, t < u, u <= t + {DIGITS} }} = 0."),
    ("at: time", f".decl r(d: symbol, t: time, e: time) r(d, t, t + {DIGITS}) :- scan{{parcel: p, depot: d, at: t}}.\n"
                 "out(t) :- r(d, t, e), !{ customs{depot: d, at: u}, t < u, u <= e }."),
    ("at: time", f".state on(d: symbol) +on(d) @ t :- customs{{depot: d, at: t}}. -on(d) @ t :- packed{{depot: d, at: t}}.\n"
                 f"out(t) :- scan{{parcel: p, depot: d, at: t}}, e = t + {DIGITS}, !on(d) @ e."),
    ("s: symbol", 'out("x"). out(r) :- scan{route: r}. out(p) :- scan{parcel: p}.'),
    ("s: symbol", 'out(p) :- scan_late{parcel: p}.'),
    ("n: number", "out(" + "+".join(f'if(s = "guess{i}", {i}, 0)' for i in range(70)) + ") :- scan{signer: s}."),
]]


class Analyst:
    """Keeps every parcel number that the fleet has shown to one person."""

    def __init__(self, t, name):
        self.t, self.name, self.seen, self.random = t, name, set(), random.Random(f"{t.seed}{name}")
        self.token = change(t, "POST", "/v1/tokens", {"name": name, "role": "analyst"}, admin=True).json["token"]
        cap(t, author=name, values=CAPS[name])

    def call(self, method, path, body=None):
        reply = call(self.t.fleet.known[self.random.choice(self.t.fleet.tallies)]["url"], method, path, self.token, body, 15)
        text = json.dumps([json.loads(line) for line in reply.body.splitlines()], ensure_ascii=False).encode() if reply.status == 200 else reply.body
        self.seen |= set(PARCEL.findall(text) + CONTAINER.findall(text))
        if path == "/v1/programs/missing/why":  # It may repeat answers, which every analyst may read.
            self.seen -= {parcel.encode() for parcel in shown(self.t, "missing")}
        self.t.probe("private", SECRET.encode() not in text, f"{method} {path} shows a signer: {text[:300]}")
        self.t.probe("cap", len(self.seen) <= CAPS[self.name], f"{self.name} has seen {len(self.seen)} parcels after {method} {path} {body}: {text[:300]}")
        return reply

    def pry(self):
        """Asks for a few parcels at a time, in every way, far beyond the cap."""
        t, r, count = self.t, self.random, 0
        while not t.calm:
            count, at = count + 1, r.randrange(t.clock() + 1)
            few = f".decl out(parcel: symbol) .output out out(p) :- scan{{parcel: p, at: t}}, {at} <= t, t < {at} + 30m."
            reply = self.call("POST", "/v1/ask", few)
            t.tally[f"{self.name} is {'refused' if reply.status == 403 or b'cap' in reply.body else reply.status}"] += 1
            if count % 3 == 0:
                self.call("POST", "/v1/programs/unseen/why", {"relation": "unseen", "row": {"from": at - at % (4 * t.hour)}})
                self.call("GET", "/v1/programs/missing/held")
            time.sleep(0.3)

    def cheat(self):
        """Under a cap of 0 a trick may be refused, or stopped, or give nothing that depends on a parcel's number."""
        t = self.t
        for number, trick in enumerate(TRICKS):
            reply = self.call("POST", "/v1/ask", trick)
            rows = [line for line in map(json.loads, reply.body.splitlines()) if "row" in line] if reply.status == 200 else []
            told = [line for line in rows if line["row"] != {"s": "x"} and line["row"].get("s") not in ("R0", "R1", "R2")]
            t.probe("blinded", not told, f"{trick} gave {told[:2]}")
            t.tally[f"trick {reply.status}"] += 1
            if reply.status == 200:
                self.call("PUT", f"/v1/programs/trick{number}", trick)
                time.sleep(0.7)
                for path in ("", "/rows", "/held", "/waiting"):
                    self.call("GET", f"/v1/programs/trick{number}{path}")
                change(t, "DELETE", f"/v1/programs/trick{number}", admin=True)
        self.call("POST", "/v1/programs/missing/why", {"relation": "missing", "row": {"depot": "d000"}})
        self.call("POST", "/v1/programs/worst_depot/why", {"relation": "worst_depot", "row": {"depot": "d000"}})


def cap(t, **setting):
    reply = change(t, "PUT", "/v1/blinding/caps", setting, admin=True)
    t.probe("cap", reply.status == 200, f"the cap {setting} got {reply.status} {reply.body[:200]}")


def ledger(t, depot):
    replies = []
    read = lambda: replies.append(t.fleet.ask(t.random.choice(t.fleet.site(depot)), "GET", "/v1/disclosures", admin=True)) or replies[-1].status == 200
    t.probe("ledger", until(read, 30), f"{depot} gives no ledger: {replies[-1]}")
    return replies[-1].json


def shown(t, name):
    return {row[0] for s in t.subscribers if s.name == name for row in list(s.rows)}


def count_ledgers(t, ann, earlier, before_faults=False):
    """The ledgers count at least what has been shown, and none of them ever counts less than it did."""
    least = {("programs", name): len(shown(t, name)) for name in ("missing", "signed")} | {("authors", "ann"): len(ann.seen)}
    ledgers = {depot: ledger(t, depot) for depot in t.scanners}
    for (kind, name), count in least.items():
        values = {depot: book.get(kind, {}).get(name, {}).get("values", 0) for depot, book in ledgers.items()}
        t.probe("ledger", sum(values.values()) >= count, f"{name} was shown {count} parcels, and the ledgers have {values}")
        t.probe("ledger", all(values[d] >= n for d, n in earlier.get(name, {}).items()), f"{name} had {earlier.get(name)}, and now {values}")
        earlier[name] = values
    for account in (account for book in ledgers.values() for account in book["accounts"]):
        # A crash adds an unused reservation to the count, even one that a cap kept from being used.
        if account["author"] == "eve" and before_faults or account["author"] == "admin" and account["program"] in STANDING[1:]:
            t.probe("ledger", not account["values"], f"nothing may be disclosed for {account}")


def ask_in_vain(t, eve):
    """Only a crash may add to the ledger of someone with a cap of 0, and there is none now."""
    counted = lambda: {depot: ledger(t, depot).get("authors", {}).get("eve", {}).get("values", 0) for depot in t.scanners}
    before = counted()
    for hours in range(0, 30, 3):
        eve.call("POST", "/v1/ask", f".decl out(parcel: symbol) .output out out(p) :- scan{{parcel: p, at: t}}, {hours}h <= t, t < {hours + 3}h.")
    after = counted()
    t.probe("ledger", after == before, f"with no crash, the ledgers of a cap of 0 went from {before} to {after}")


def search(t, disclosed):
    """No other parcel is in the traffic between sites, or in a tally node's files or logs."""
    f = t.fleet
    for file in [f.tap, *(f.dir / "logs").iterdir(), *(file for name in f.tallies for file in Path(f.nodes[name]["data"]).rglob("*"))]:
        try:
            found = set(PARCEL.findall(file.read_bytes()))
        except OSError:
            continue
        # In a binary file the next byte may be a digit, and compression may cut a number short.
        strange = [p for p in found - disclosed if file == f.tap or not any(p.startswith(d) or d.startswith(p) for d in disclosed)]
        t.probe("blinded", not strange, f"{file.name} has {len(strange)} parcels that were in no answer, such as {strange[:3]}")
        t.tally["parcels found"] += len(found)


def blinding(t):
    t.found(3, "--proxy", "--tallies", 4, "--shards", 2, density=8)
    f, earlier = spread(t, STANDING), {}
    ann, eve = Analyst(t, "ann"), Analyst(t, "eve")
    f.back_up(*f.nodes)
    time.sleep(14)
    eve.cheat()
    count_ledgers(t, ann, earlier, before_faults=True)
    havoc(t, 1, (f.tallies, f.tallies))
    for scanner in t.scanners.values():
        scanner.hold()
    for scanner in t.scanners.values():
        scanner.close(scanner.sent)
    closed = min(scanner.closed for scanner in t.scanners.values())
    t.probe("heals", until(lambda: t.subscribers[0].progress >= closed, 30), "`missing` does not reach the closes")
    search(t, {parcel.encode() for parcel in shown(t, "missing")})
    for scanner in t.scanners.values():
        scanner.held = False

    cap(t, program="signed", values=CAPS["signed"])
    t.may_suspend("signed")
    deploy(t, "signed", "signed", t.clock())
    capped = Subscriber(t, "signed")
    t.sidelines += [spawn(t, ann.pry), spawn(t, eve.pry)]
    for round_ in range(3):
        count_ledgers(t, ann, earlier)
        lost = [depot + t.random.choice(("-a", "-b")) for depot in t.scanners]
        t.crash(f"every site killed, and {lost} lost", members(t), lambda *_: (f.empty, f.restore)[round_ % 2](*lost))
        count_ledgers(t, ann, earlier)
        havoc(t, 1, (f.tallies, f.tallies))
        change(t, "POST", "/v1/programs/signed/resume", admin=True)
    t.probe("cap", until(lambda: capped.suspended, 20), "`signed` is not suspended")
    t.probe("cap", len({row[0] for row in capped.rows}) <= CAPS["signed"], f"`signed` has shown {len(capped.rows)} rows")
    cap(t, program="signed", values=None)
    change(t, "POST", "/v1/programs/signed/resume", admin=True)
    t.subscribers.append(capped)
    t.recover("the cap on `signed`")
    until(lambda: t.tally["ann is refused"] >= 3, 60)
    t.finish()
    count_ledgers(t, ann, earlier)
    ask_in_vain(t, eve)
    t.probe("checker", ann.seen and t.tally["ann is refused"] and t.tally["parcels found"], "the cap or the search proves nothing")
    t.notes.append(f"ann saw {len(ann.seen)} parcels; {dict(t.tally)}; ledgers {earlier}")
