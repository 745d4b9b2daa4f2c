"""Five times the carrier's rate of scans, in a stream of their own, with a tenth at a hub. A scan is known by its number, which keeps the record small."""
from __future__ import annotations

import http.client
import itertools
import re
import threading
import time
import uuid
from collections import deque
from typing import TYPE_CHECKING, Optional

from faults import HEALING_SECONDS
from fleet import NO_REPLY, UNKNOWN, Reply, now, until
from traffic import ROUTES
from watched import Watched

if TYPE_CHECKING:
    from scenario import Run

PER_DEPOT = 5 * 11112 / 600  # scans in a second
HOPS, HOP_MS, WAIT_MS, WINDOW_MS = 4, 2000, 5000, 10000
ALERT = f'freight{{parcel: p, at: t, hop: h, route: r}}, h < {HOPS - 1}, !{{ freight{{parcel: p, at: u}}, t < u, u <= t + {WAIT_MS} }}'
PROGRAMS = {
    "lost": f".decl out(parcel: symbol, at: time)\n.output out\nout(p, t) :- {ALERT.replace(', route: r', '')}.\n",
    "lost_by_tier": f".decl out(parcel: symbol, at: time, tier: symbol)\n.output out\nout(p, t, k) :- {ALERT}, service{{route: r, tier: k}} @ t + {WAIT_MS}.\n",
    "volume": f""".decl on(parcel: symbol, route: symbol, window: time)
on(p, r, w) :- freight{{parcel: p, at: t, route: r}}, w = bucket(t, {WINDOW_MS}).
.decl out(route: symbol, window: time, parcels: number)
.output out
out(r, w, n) :- on(_, r, w), n = count : {{ on(_, r, w) }}.
""",
}


def clock_of(scan: int, begin: int, per_second: int) -> int:
    parcel, hop = divmod(scan, HOPS)
    return begin + parcel * HOPS * 1000 // per_second + hop * HOP_MS


def route_of(scan: int) -> str:
    return ROUTES[scan // HOPS // 7 % len(ROUTES)]


class Freight:
    SCHEMA = ".stream freight(parcel: symbol blinded, depot: symbol owner, at: time clock, route: symbol, hop: number)\n"

    def __init__(self, run: Run) -> None:
        self.run, self.fleet, self.watched, self.depots = run, run.fleet, Watched(run, PROGRAMS), run.depots[:-1]
        self.per_second = round(PER_DEPOT * len(self.depots))
        self.unsent: dict[str, deque[int]] = {depot: deque() for depot in self.depots}

    def open(self) -> None:
        for shape in PROGRAMS:
            self.watched.deploy(shape, start=self.run.begin, priority="critical" if shape == "lost" else None)

    def begin(self) -> list[threading.Thread]:
        self.began = now() + 1000
        self.run.record.note("freight begins", begin=self.began, per_second=self.per_second)
        return [self.run.spawn(self.scan), self.run.spawn(self.watched.meddle)] + [self.run.spawn(self.send, depot) for depot in self.depots]

    def scan(self) -> None:
        """One parcel in 499 is lost on its way."""
        rng, following = self.run.random("freight"), list(range(HOPS))
        while not self.run.winding_down.wait(0.1):
            for hop in range(HOPS):
                moment = now()
                while clock_of(scan := following[hop], self.began, self.per_second) <= moment:
                    following[hop] += HOPS
                    if scan // HOPS % 499 or hop <= scan // HOPS % (HOPS - 1):
                        self.unsent[self.depots[0] if rng.random() < 0.1 else rng.choice(self.depots)].append(scan)

    def send(self, depot: str) -> None:
        """It keeps its connection, and repeats a batch at one node after another until the outcome is known."""
        run, unsent, nodes = self.run, self.unsent[depot], itertools.cycle(self.fleet.site(depot))
        link: Optional[http.client.HTTPConnection] = None
        while not run.winding_down.wait(0.5) or unsent:
            scans, key, sent = [unsent.popleft() for _ in range(min(len(unsent), 20000))], str(uuid.uuid4()), now()
            body = "".join(f'{{"parcel":"F{scan // HOPS}","depot":"{depot}","at":{clock_of(scan, self.began, self.per_second)},'
                           f'"route":"{route_of(scan)}","hop":{scan % HOPS}}}\n' for scan in scans)
            while scans:
                link = link or self.fleet.connect(next(nodes), 8)
                reply = self.post(link, body, key)
                if reply.status not in UNKNOWN:
                    run.record.note("freight", sent=sent, depot=depot, scans=scans, status=reply.status, reply=reply.json)
                    break
                link.close()
                link = None
                if now() > sent + 2000 * HEALING_SECONDS or run.given_up.wait(0.25):
                    run.record.note("stuck", what=f"freight at {depot} still gets {reply.status} {reply.text[:200]}")
                    return

    def post(self, link: http.client.HTTPConnection, body: str, key: str) -> Reply:
        try:
            link.request("POST", "/v1/facts/freight?late=keep", body, self.fleet.authorization() | {"Idempotency-Key": key})
            reply = link.getresponse()
            return Reply(reply.status, reply.read().decode(), {})
        except (OSError, http.client.HTTPException) as error:
            return Reply(NO_REPLY, repr(error), {})

    def audit(self, depot: str) -> bool:
        for node in self.fleet.site(depot):
            if (reply := self.fleet.call(node, "GET", "/v1/facts/freight", timeout=30)).status == 200:
                scans = [int(parcel) * HOPS + int(hop) for parcel, hop in re.findall(r'"F(\d+)".*?"hop": ?(\d)', reply.text)]
                self.run.record.note("freight audit", depot=depot, scans=scans)
                return True
            time.sleep(0.2)
        return False

    def last_look(self, end: int, seconds: float) -> None:
        self.watched.last_look(end, seconds)
        for depot in self.depots:
            if not until(lambda: self.audit(depot), 20):
                self.run.record.note("stuck", what=f"{depot} gives no audit of freight")
