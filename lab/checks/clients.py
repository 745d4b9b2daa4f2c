"""Scanners, subscribers, analysts and auditors. They write down what they sent and got, and judge nothing."""
import json
import random
import threading
import time

from fleet import NO_REPLY, connect
from model import COLUMNS, FOREVER, PROGRAMS, source

SECRET = "SECRETSIGNER"
# Each move starts again at the last progress, so one who always leaves a long burst never gets past it. The report says when that happens.
MOVES_IN_VAIN = 30


def now():
    return time.time() * 1000


def spawn(run, target):
    def guarded():
        try:
            target()
        except Exception as failure:
            run.probe("checker", False, f"a client died: {failure!r}")
    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


class Scanner:
    """One depot's traffic. It repeats each call, at any member, until the reply is definite."""

    def __init__(self, run, depot, start=0):
        self.run, self.depot, self.random = run, depot, random.Random(f"{run.seed}{depot}")
        self.sent = self.closed = start
        self.turn, self.held, self.left, self.history = threading.Lock(), False, False, []
        self.thread = spawn(run, self.work)

    def insist(self, path, body, admin=False):
        fleet, first = self.run.fleet, now()
        while not self.run.over:
            members = [n for n in fleet.site(self.depot) if n not in fleet.down]
            if members and not (reply := fleet.ask(self.random.choice(members), "POST", path, body, admin=admin)).unknown:
                return {"depot": self.depot, "sent": first, "got": now(), "status": reply.status, "reply": reply.json}
            time.sleep(0.05)
        raise SystemExit

    def encode(self, stream, fact):
        return dict(zip(COLUMNS[stream], fact))

    def post(self, stream, facts, keep=False):
        body = "".join(json.dumps(self.encode(stream, f)) + "\n" for f in facts)
        result = self.insist(f"/v1/facts/{stream}" + "?late=keep" * keep, body)
        self.run.record["posts"].append({**result, "stream": stream, "facts": facts, "keep": keep})
        if result["status"] == 200:
            self.history.append((stream, facts, keep))

    def close(self, through, streams=None):
        entry = {"depot": self.depot, "through": through, "streams": streams, "sent": now(), "got": None}
        self.run.record["closes"].append(entry)
        body = {"through": through, **({"streams": streams} if streams else {})}
        entry.update(self.insist("/v1/close", body, admin=through == FOREVER))
        if not streams:
            self.closed = max(self.closed, through)

    def traffic(self, after, through):
        """Clocks lie on a grid, give or take 1 ms, so that they often meet the edge of a window."""
        r, h, d, out = self.random, self.run.hour, self.depot, {s: [] for s in COLUMNS}
        for _ in range(max(1, round(self.run.density * (through - after) / h))):
            t = r.randint(after + 1, through)
            t = min(through, max(after + 1, t - t % (h // 4) + r.choice((-1, 0, 0, 1))))
            era = t // (20 * h) - r.choice((0, 0, 1))
            parcel, box = f"P{era}é{r.randrange(self.run.density * 8)}", lambda: f"C{era}-{r.randrange(40)}"
            if self.run.edges and r.random() < 0.3:  # Seen only at multiples of 12 hours, give or take 2 ms.
                parcel = f"E{(t + 1) // (h // 4) % 48}é{r.randrange(4)}"
            status = "delivered" if r.random() < 0.06 else r.choice(("arrive", "depart", "out"))
            out["scan"].append((parcel if r.random() < 0.95 else box(), d, t, r.choice(("R0", "R1", "R2", "R2")), status,
                                t + r.choice((-h, -1, 0, h, *(hours * h for hours in self.run.far_dues))), "chief" if r.random() < 0.1 else f"{SECRET}{r.randrange(9)}"))
            if r.random() < 0.3:
                out["dispatch"].append((parcel, d, r.choice(self.run.named[:2 if era % 2 else None]), t))
            if r.random() < 0.2:
                out["packed"].append((parcel if r.random() < 0.6 else box(), box(), d, t))
            if r.random() < 0.25:
                out["customs"].append((parcel, d, t, r.choice(("hold", "release"))))
        return out

    def step(self):
        r, run = self.random, self.run
        through = run.clock()
        if through <= self.sent:
            return
        for stream, facts in self.traffic(self.sent, through).items():
            if facts:
                self.post(stream, facts, keep=run.wall and stream == "scan")
        before, self.sent = self.sent, through
        if not run.wall:
            if r.random() < 0.3:
                self.close(through, [r.choice(("scan", "customs", "dispatch"))])
            self.close(r.choice((through, through, before)))
        if r.random() < 0.2:
            old = int(now()) - run.allowance - 3000 if run.wall else self.closed
            late = (f"L{r.randrange(10**9)}", self.depot, old - r.choice((0, 1, 5)), "R0", "out", 0, SECRET)
            self.post("scan", [late, *self.traffic(through, through + 1)["scan"], late], keep=r.random() < 0.7)
        if r.random() < 0.2 and self.history:
            self.post(*r.choice(self.history))

    def work(self):
        while not self.run.over and not self.left:
            with self.turn:
                if not self.held and not self.left:
                    self.step()
            time.sleep(0.15)

    def hold(self):
        self.held = True
        if not self.turn.acquire(timeout=60):
            raise TimeoutError(f"{self.depot} gave no definite reply for 60 s")
        self.turn.release()

    def leave(self):
        self.hold()
        self.left = True
        self.close(FOREVER)


class Subscriber:
    """Follows one program. Unless it is tied to a node it moves every few seconds, with Last-Event-ID."""

    def __init__(self, run, name, node=None, cursor=None, patience=8):
        self.patience = patience  # the seconds of silence after which one that is tied to a node connects again
        self.run, self.name, self.node, self.random = run, name, node, random.Random(f"{run.seed}{name}")
        self.progress, self.cursor, self.rows, self.stopped, self.events = -1, cursor, set(), False, []
        self.moves, self.suspended = 0, False
        self.entry = {"name": name, "node": node, "events": self.events}
        run.record["subscriptions"].append(self.entry)
        self.thread = spawn(run, self.work)

    def leave(self):
        """It stops before the end, so it is owed only what its last `progress` covered."""
        self.stopped = self.entry["left"] = True

    def work(self):
        while not self.stopped and not self.run.over:
            try:
                fleet = self.run.fleet
                self.listen(self.node or self.random.choice([n for n in fleet.tallies if n not in fleet.down] or fleet.tallies))
            except NO_REPLY:
                pass
            time.sleep(0.1)

    def listen(self, node):
        fleet, end = self.run.fleet, time.time() + (600 if self.node else self.random.uniform(0.3, 8))
        link = connect(fleet.known[node]["url"], self.patience if self.node else 3)
        try:
            link.request("GET", f"/v1/programs/{self.name}/answers", headers={
                "Authorization": "Bearer " + fleet.config["analyst_token"],
                **({"Last-Event-ID": self.cursor} if self.cursor else {})})
            reply, fields = link.getresponse(), {}
            self.events.append(("open", now(), (node, reply.status)))
            self.suspended &= reply.status != 200  # A new connection is told anew.
            while reply.status == 200 and time.time() < end and not self.stopped:
                line = reply.readline()
                if not line.endswith(b"\n"):
                    return
                key, _, value = line.decode().rstrip("\n").partition(":")
                if key:
                    fields[key] = value.removeprefix(" ")
                elif line == b"\n" and "data" in fields:
                    self.take(fields)
                    fields = {}
                    if not self.node and self.moves < MOVES_IN_VAIN and self.random.random() < 0.002:  # Leave in the middle of a burst.
                        self.moves += 1
                        if self.moves == MOVES_IN_VAIN:
                            self.run.notes.append(f"a subscriber of {self.name} moved {self.moves} times with no new progress, and then stayed")
                        return
        finally:
            link.close()

    def take(self, fields):
        data = json.loads(fields["data"])
        self.events.append((fields["event"], now(), data))
        self.cursor = fields.get("id", self.cursor)
        if fields["event"] == "progress":
            self.moves *= data["through"] <= self.progress
            self.progress = max(self.progress, data["through"])
        elif fields["event"] != "answer":
            self.suspended = {"suspended": True, "resumed": False}.get(fields["event"], self.suspended)
        else:
            self.rows.add(tuple(data["row"].values()))
            if data["seal"]["id"] and self.name in self.run.standing:
                self.run.seals.append(data["seal"])


def change(run, method, path, body=None, admin=False):
    condition = {}
    while not run.over:
        if not (reply := run.fleet.ask(random.choice(run.fleet.tallies), method, path, body, admin=admin, condition=condition)).unknown:
            return reply
        time.sleep(0.1)
    raise SystemExit


def add_program(run, name, program, since):
    entry = run.record["programs"][name] = {"program": program, "since": since, "removed": None}
    reply = change(run, "PUT", f"/v1/programs/{name}?since={since}", source(program, run.hour))
    if reply.status == 422 and "expired_through" in reply.json:
        entry.update(removed=now(), refused=reply.json["expired_through"])
        return entry
    run.probe("programs", reply.status in (200, 201) and reply.json.get("since") == since, f"PUT {name}: {reply.status} {reply.body[:300]}")
    return entry


def deploy(run, name, program, start=None, priority="normal", local_work=None):
    """Adds a program that is true of all facts. The admin is its author, so that it may enter any lane."""
    entry = run.record["programs"][name] = {"program": program, "since": None, "start": start, "priority": priority, "removed": None}
    sent, query = now(), f"priority={priority}" + ("" if start is None else f"&start={start}")
    query += f"&local_work={local_work}" if local_work else ""
    reply = change(run, "PUT", f"/v1/programs/{name}?{query}", source(program, run.hour), admin=True)
    if reply.status == 422 and "expired_through" in reply.json:
        entry.update(removed=now(), refused=reply.json["expired_through"], start=int(sent) if start is None and run.wall else start)
        return entry
    entry.update(start=reply.json.get("start"), reads_from=reply.json.get("reads_from"), local_work=reply.json.get("local_work"))
    if local_work == "depots":
        run.probe("local-work", entry["local_work"] == "depots", f"PUT {name}?{query} has its local work at the {entry['local_work']}")
    by_the_clock = start is None and run.wall
    starts_right = sent - 1 <= (entry["start"] or 0) <= now() + 1 if by_the_clock else entry["start"] == start
    run.probe("programs", reply.status in (200, 201) and starts_right and reply.json.get("priority") == priority,
              f"PUT {name}?{query}: {reply.status} {reply.body[:300]}")
    return entry


def churn(run):
    """Adds copies with an old `since`, follows them for a while, and removes most."""
    r, count = random.Random(run.seed), 0
    while not run.calm:
        with run.churning:
            count += 1
            name = f"copy{count}"
            entry = add_program(run, name, r.choice(PROGRAMS), r.randint(run.origin, max(run.origin, run.clock())))
            subscriber = Subscriber(run, name)
            time.sleep(r.choice((0, 0.3, 2, 3)))
            if count % 8 == 0:
                run.subscribers.append(subscriber)
            else:
                entry["removed"] = now()
                reply = change(run, "DELETE", f"/v1/programs/{name}")
                run.probe("programs", reply.status in (204, 404), f"DELETE {name}: {reply.status}")
                subscriber.stopped = True
        time.sleep(0.7)


def audit(run, node, stream):
    sent, reply = now(), run.fleet.ask(node, "GET", f"/v1/facts/{stream}", timeout=20)
    if reply.status == 200:
        facts = [tuple(f[c] for c in COLUMNS[stream]) for f in map(json.loads, reply.body.splitlines())]
        run.record["audits"].append({"depot": run.fleet.known[node]["depot"], "node": node, "stream": stream,
                                     "sent": sent, "got": now(), "facts": facts})
    return reply.status == 200


def look_up(run, node, seal):
    reply = run.fleet.ask(node, "GET", f"/v1/seals/{seal['id']}")
    run.record["evidence"].append({"node": node, "seal": seal, "got": now(), "status": reply.status,
                                   "marks": reply.json.get("marks")})
    return reply.status in (200, 410)  # The judge says whether it could have expired.


def inspect(run):
    """Audits depots and looks seals up while the faults go on."""
    r = random.Random(run.seed)
    while not run.calm:
        node = r.choice([n for n in list(run.fleet.nodes) if n not in run.fleet.down] or run.fleet.tallies)
        if node not in run.fleet.tallies:
            audit(run, node, r.choice(("customs", "packed")))
        elif run.seals:
            look_up(run, node, r.choice(run.seals[-50:]))
            look_up(run, node, r.choice(run.seals))
        time.sleep(0.3)
