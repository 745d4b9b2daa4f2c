"""An unfriendly client, which takes the HTTP interface at its word."""
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from clients import SECRET, Subscriber
from fleet import call, until
from model import FOREVER, HOUR, source

DAY = 24 * HOUR
ECHO = ".decl echo(parcel: symbol, at: time, due: time) .output echo echo(p, t, x) :- scan{parcel: p, at: t, due: x}."


def scan(parcel="P", at=1000, **changes):
    return json.dumps({"parcel": parcel, "depot": "d000", "at": at, "route": "R0", "status": "arrive", "due": 0,
                       "signer": SECRET, **changes}, ensure_ascii=False)


class Client:
    def __init__(self, trial):
        self.t, self.f = trial, trial.fleet

    def expect(self, status, node, method, path, body=None, token="own", headers=(), **members):
        entry = self.f.nodes[node]
        token = entry.get("token") or self.f.config["analyst_token"] if token == "own" else token
        reply = call(entry["url"], method, path, token, body, 30, headers)
        self.judge(reply, status, f"{method} {path[:80]} at {node} with {str(body)[:200]!r}", members)
        return reply

    def judge(self, reply, status, what, members):
        what += f" got {reply.status} {reply.body[:300]}"
        self.check(reply.status in (status if isinstance(status, tuple) else (status,))
                   and all(reply.json.get(k) == v for k, v in members.items()), f"{what}, not {status} {members}")
        if reply.status >= 400:
            self.check(reply.headers.get("content-type", "").startswith("application/problem+json")
                       and reply.json.get("detail") and SECRET.encode() not in reply.body, f"a bad error: {what}")

    def check(self, kept, detail):
        self.t.probe("api", kept, detail)

    def post(self, status, body, query="", node="d000-b", **members):
        return self.expect(status, node, "POST", "/v1/facts/scan" + query, body, **members)

    def audit(self, stream="scan"):
        return [json.loads(line) for line in self.expect(200, "d000-a", "GET", f"/v1/facts/{stream}").body.splitlines()]

    def raw(self, text):
        address = urlsplit(self.f.nodes["d000-a"]["url"])
        link = socket.create_connection((address.hostname, address.port), 10)
        link.sendall(text.replace("TOKEN", self.f.nodes["d000-a"]["token"]).encode())
        return link

    def follow(self, name, node, through):
        subscriber = Subscriber(self.t, name, node)
        self.t.record["subscriptions"].pop()  # These programs have no model. They are judged here.
        self.check(until(lambda: subscriber.progress >= through, 20), f"{name} at {node} stays at {subscriber.progress}")
        return subscriber


def tokens(c):
    analyst, own, other = c.f.config["analyst_token"], c.f.nodes["d000-a"]["token"], c.f.nodes["d001-a"]["token"]
    for node, method, path, forbidden in (
            ("d000-a", "POST", "/v1/facts/scan", (analyst, other)), ("d000-b", "GET", "/v1/facts/scan", (analyst, other)),
            ("d000-a", "POST", "/v1/close", (analyst, other)), ("t0", "PUT", "/v1/programs/x", (own,)),
            ("t1", "GET", "/v1/programs", (own,)), ("t2", "DELETE", "/v1/programs/x", (own,)),
            ("t0", "GET", "/v1/programs/x/answers", (own,)), ("t0", "GET", "/v1/programs/x/waiting", (own,)),
            ("t0", "GET", "/v1/seals/x", (own,)), ("t0", "PUT", "/v1/depots/d9", (own, analyst)),
            ("t0", "GET", "/v1/stats", (own, analyst))):
        for status, token in [(401, None), (401, "nonsense"), (401, own[:-1])] + [(403, token) for token in forbidden]:
            c.expect(status, node, method, path, token=token)
    c.expect(200, "d000-a", "GET", "/v1/facts/scan", token=c.f.config["token"])
    for node in ("t0", "d000-a"):
        c.expect(200, node, "GET", "/v1/health", token=None)
        c.expect(404, node, "GET", "/v1/nothing")
        c.expect((400, 404), node, "GET", "/v1/programs/%zz")
        c.expect((400, 404, 414), node, "GET", "/v1/" + "x" * 20_000)
        c.expect((400, 431), node, "GET", "/v1/health", headers={"X": "x" * 70_000})
    c.expect(405, "d000-a", "DELETE", "/v1/facts/scan")
    c.expect(405, "t0", "POST", "/v1/programs/x")
    c.expect(404, "d000-a", "POST", "/v1/facts/nothing", scan())
    c.expect((400, 404), "d000-a", "POST", "/v1/facts/region", '{"depot": "d000", "name": "x"}')
    c.expect((400, 403, 404, 405), "d000-a", "POST", "/v1/facts/scan_late", scan(recorded=5))


def refusals(c):
    for bad in ("{", "[]", "null", SECRET, scan() + scan(), scan() + " x", scan(at=1.5), scan(at=None), scan(at=True),
                scan(at="2026-01-31T08:00:00"), scan(at="2026-02-30T08:00:00Z"), scan(at=SECRET), scan(at=2**53 + 1),
                scan(due=2**63), scan(parcel=5), scan(signer=[SECRET]), scan(extra=1), scan().replace('"due": 0,', ""),
                scan().replace('"due": 0', '"due": 0, "due": 1'), scan().replace(f'"{SECRET}"', SECRET), "[" * 100_000):
        c.post(400, scan("good") + "\r\n\n" + bad, line=2)
    c.post(400, scan("good").encode() + b"\n" + scan("@").encode().replace(b"@", b"\xff\xfe"), line=1)
    c.post(403, scan("good") + "\n" + scan(depot="d001"), line=1)
    c.post(400, scan("good"), "?late=perhaps")
    c.post(413, scan("good").ljust(16 * 2**20 + 1))
    for body in ("", "{}", '{"through": "soon"}', '{"through": 1.5}', '{"through": 9223372036854775808}',
                 '{"through": 9, "stream": "scan"}', '{"through": 9, "streams": "scan"}', '{"through": 9, "through": 10}'):
        c.expect(400, "d000-a", "POST", "/v1/close", body)
    c.expect((400, 404), "d000-a", "POST", "/v1/close", {"through": 5000, "streams": ["scan", "nothing"]})
    c.expect((200, 400), "d000-a", "POST", "/v1/close", {"through": 5000, "streams": []})
    head = "POST /v1/facts/scan HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer TOKEN\r\n"
    c.raw(head + f"Content-Length: 9999\r\n\r\n{scan('good')}\n").close()
    c.raw(head + f"Transfer-Encoding: chunked\r\n\r\n{len(scan('good')) + 1:x}\r\n{scan('good')}\n\r\n").close()
    time.sleep(0.5)
    c.check(c.audit() == [], "a request that was refused or broken off left a fact")


def facts(c):
    c.expect(201, "t0", "PUT", "/v1/programs/echo", ECHO, since=0)
    c.post((200, 400), "")
    c.post(400, scan("x" * 65_537), line=0)
    odd = ["", " ", "a\tb", "a\nb", "\0", '"\\', "\u2028", "😀", "é", "e\u0301", "data: x\n\n", "x" * 65_536, "?", "\ufffd"]
    c.post(200, "\r\n".join(scan(p, due=-2**63) for p in odd), acked=len(odd))
    rows = {(p, 1000, -2**63) for p in odd}
    for half in ("\ud800", "\ud801"):  # Half a surrogate pair is refused, or else kept as it is.
        if c.post((200, 400), scan("@").replace("@", json.dumps(half)[1:-1])).status == 200:
            rows.add((half, 1000, 0))
    c.post(200, "\n".join((scan("iso", "1970-01-01T01:00:02.0009+01:00"), scan("iso", 2000), scan("zero", 0), scan("old", -5),
                           scan("far", 2**53 - 1, due=FOREVER))), acked=5, headers={"Content-Type": "application/x-www-form-urlencoded"})
    c.post(200, scan("full").ljust(16 * 2**20), acked=1)
    rows |= {("iso", 2000, 0), ("zero", 0, 0), ("old", -5, 0), ("far", 2**53 - 1, FOREVER), ("full", 1000, 0)}
    stored = [(x["parcel"], x["at"], x["due"]) for x in c.audit()]
    c.check(sorted(stored) == sorted(rows), f"the audit differs in {ascii(set(stored) ^ rows)[:300]}")
    live = c.follow("echo", "t1", -1)
    c.check(until(lambda: live.rows == rows, 15), f"with no close, the answers differ in {ascii(live.rows ^ rows)[:300]}")
    c.expect(200, "d000-b", "POST", "/v1/close", {"through": "1970-01-01T00:00:05Z"}, through=5000)
    c.expect(200, "d000-a", "POST", "/v1/close", {"through": 10})
    batch = "\n".join((scan("iso", 2000), scan("edge", 5000), "", scan("next", 5001), scan("edge", 5000)))
    c.post(409, batch, late=[1, 4])
    c.check(len(c.audit()) == len(stored), "a 409 stored something")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda node: c.post(200, batch, "?late=keep", node, acked=4, late=[1, 4]), ["d000-a", "d000-b"] * 8))
    c.post(409, scan("edge", 5000), late=[0])
    late = c.audit("scan_late")
    c.check(len(late) == 1 and late[0]["recorded"] > 5000, f"scan_late holds {late}")
    idle = [c.raw("POST /v1/facts/scan HTTP/1.1\r\nHost: x\r\n" + auth + "Content-Length: 16000000\r\n\r\n{")
            for auth in ("", "Authorization: Bearer TOKEN\r\n") * 10]
    time.sleep(0.5)
    c.post(200, scan("iso", 2000), node="d000-a", acked=1)
    for link in idle:
        link.close()


def programs(c):
    missing, path = source("missing", HOUR), "/v1/programs/m"
    for text in ("what?", b"\xff", ".decl a(x: symbol) .output a a(s) :- scan{signer: s}.", ".decl a(x: number) .input a .output a",
                 ".decl a(x: symbol) .output a a(p) :- scan{parcel: p}, !dispatch{parcel: p}.",
                 ".decl a(x: symbol) .output a a(p) :- dispatch{parcel: p}, scan{signer: p}.",
                 ".decl a(x: number) .output a a(" + "(" * 50_000 + "1" + ")" * 50_000 + ")."):
        reply = c.expect((400, 422) if text == b"\xff" else 422, "t0", "PUT", path, text)
        c.check(reply.status != 422 or reply.json.get("diagnostics"), f"no diagnostics for {text[:40]}")
    c.expect(413, "t0", "PUT", path, missing.ljust(256 * 1024 + 1))
    for bad in ("m?since=soon", "m?since=", "m?since=1.5", "x" * 129, "a%20b"):
        c.expect(400, "t0", "PUT", "/v1/programs/" + bad, missing)
    for tail in ("", "/answers", "/waiting"):
        c.expect(404, "t1", "GET", path + tail)
    with ThreadPoolExecutor(6) as pool:
        race = sorted(pool.map(lambda i: c.f.ask(f"t{i % 3}", "PUT", "/v1/programs/race", f"{missing} // {i}").status, range(6)))
    c.check(race == [201] + [409] * 5, f"six programs for one name got {race}")
    c.expect(201, "t0", "PUT", path + "?since=1970-01-01T00:00:06Z", missing, since=6000)
    c.expect(200, "t1", "PUT", path, missing, since=6000)
    c.expect(409, "t2", "PUT", path + "?since=7", missing)
    c.expect(409, "t2", "PUT", path, ECHO)
    c.expect(200, "t2", "GET", path, source=missing)
    c.expect(400, "t2", "GET", path + "/answers", headers={"Last-Event-ID": "nonsense"})
    c.expect(404, "t2", "GET", "/v1/seals/nonsense")
    c.post(200, scan("before", 5999) + "\n" + scan("lost", 6000))
    c.expect(200, "d000-a", "POST", "/v1/close", {"through": 6000 + DAY})
    c.expect(200, "d001-a", "POST", "/v1/close", {"through": 5999 + DAY})
    alerts = c.follow("m", "t1", 5999 + DAY)
    waiting = [(w["depot"], w["stream"], w["through"]) for w in c.expect(200, "t1", "GET", path + "/waiting").json["depots"]]
    c.check(not alerts.rows and waiting[:1] == [("d001", "scan", 5999 + DAY)], f"1 ms short: {alerts.rows}, {waiting}")
    c.expect(200, "d001-a", "POST", "/v1/close", {"through": 6000 + DAY, "streams": ["scan"]})
    c.check(until(lambda: alerts.rows == {("lost", "d000", 6000)}, 15), f"with its need closed: {alerts.rows}")
    seal = "/v1/seals/" + next(data for kind, _, data in alerts.events if kind == "answer")["seal"]["id"]
    counts = {m["depot"]: m["count"] for m in c.expect(200, "t2", "GET", seal).json["marks"]}
    c.check(counts == {"d000": len(c.audit()) - 1, "d001": 0}, f"the counts are {counts}")
    alerts.stopped = True
    stale = Subscriber(c.t, "echo", "t2", cursor=alerts.cursor)  # Another program's cursor must not skip this one's answers.
    c.t.record["subscriptions"].pop()
    c.check(until(lambda: stale.events, 10) and stale.events[0][2][1] == 410, f"another program's cursor got {stale.events[:1]}, and not 410")
    stale.stopped = True
    earlier = {"If-Match": c.expect(200, "t2", "GET", path).headers.get("etag", "")}
    c.expect(204, "t0", "DELETE", path)
    c.expect(410, "t2", "GET", seal)
    c.expect(404, "t1", "DELETE", path)
    for since in (5999, 6000, 5001):  # The name is used again at once, and nothing of its last holder may show.
        c.expect(201, "t2", "PUT", f"{path}?since={since}", ECHO)
        again = c.follow("m", "t0", 5999 + DAY)
        due = {(x["parcel"], x["at"], x["due"]) for x in c.audit() if x["at"] >= since}
        c.check(until(lambda: again.rows == due, 10), f"a name used again has {again.rows}")
        again.stopped = True
        present = {"If-Match": c.expect(428, "t1", "DELETE", path).headers.get("etag", "")}
        c.expect(412, "t0", "DELETE", path, headers=earlier)
        for node in ("t1", "t2"):  # The repeat finds its change in force.
            c.expect(204, node, "DELETE", path, headers=present)
        earlier = present
    c.expect(410, "t0", "GET", seal)
    for depot in ("d000-a", "d001-b"):
        c.expect(403, depot, "POST", "/v1/close", {"through": FOREVER})
        c.expect(200, depot, "POST", "/v1/close", {"through": FOREVER}, c.f.config["token"], through=FOREVER)
    c.post(409, scan("after", 10 * DAY), "?late=keep")
    last = c.follow("race", "t2", 2**53 + DAY)
    c.check(("far", "d000", 2**53 - 1) in last.rows, "the last alert did not come when all had closed for ever")


def options(c):
    missing, path, admin = source("missing", HOUR), "/v1/programs/o", c.f.config["token"]
    for query in ("?strat=5", "?local_work=elsewhere"):
        c.expect(400, "t0", "PUT", path + query, missing)
    c.post(400, scan("iso", 2000), "?lat=keep")
    c.expect(201, "t0", "PUT", path, missing)
    c.expect(400, "t1", "DELETE", path + "?really=no")
    c.expect(200, "t1", "PUT", path + "/priority", {"priority": "critical"}, token=admin)
    c.expect(403, "t2", "DELETE", path)
    c.expect(204, "t2", "DELETE", path, token=admin)
    for depot, by_the_clock in (("d000", False), ("d001", True)):  # The default start follows the clock of most depots.
        c.expect(200, f"{depot}-a", "PUT", "/v1/clock", {"mode": "wall"}, token=admin)
        sent = int(time.time() * 1000)
        start = c.expect(201, "t0", "PUT", f"{path}.{depot}", missing).json.get("start")
        c.check((start or 0) >= sent - 1 if by_the_clock else start is None, f"with the wall clock at {depot} too, the default start is {start}")


def interface(trial):
    trial.found(2)
    for part in (tokens, refusals, facts, programs, options):
        part(Client(trial))
    trial.record["audits"].clear()
    trial.leaks()
