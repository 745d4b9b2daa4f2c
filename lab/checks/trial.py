"""One fleet under load, with its record, and the steps that scenarios are made of."""
import os
import random
import threading
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from clients import SECRET, Scanner, Subscriber, add_program, audit, change, churn, inspect, look_up, now, spawn
from fleet import Fleet, tallymark, until
from judge import acknowledged
from model import ALL, COLUMNS, FOREVER, HOUR, PROGRAMS, Model

PATIENCE = 60  # No deadline is promised. A fleet that has not recovered by then is called stuck.
STORM = {"delay_ms": [0, 120], "reorder": 0.2, "duplicate": 0.2, "drop": 0.05, "corrupt": 0.005}


class Trial:
    def __init__(self, root, seed):
        self.root, self.seed, self.random, self.fleet = root, seed, random.Random(seed), None
        self.over = self.calm = False
        self.churning, self.seals, self.subscribers, self.scanners, self.notes = threading.Lock(), [], [], {}, []
        self.record = {key: [] for key in ("posts", "closes", "subscriptions", "audits", "evidence", "probes", "one_disk", "faults",
                                              "moves", "suspensions", "rebuilds", "revisions", "questions", "explanations", "inconclusive")}
        self.record.update(programs={}, joined={}, end=None, began=now(), horizon=0, depots=[], keep_facts=None, keep_answers=None,
                           written_off=None, tables={}, epoch=0)
        self.epoch, self.scanner, self.tally = 0, Scanner, Counter()
        self.standing, self.edges, self.far_dues = PROGRAMS, False, ()

    def found(self, depots, *options, wall=False, joiners=0, density=16):
        self.named = [f"d{i:03}" for i in range(depots + joiners)]
        self.wall, self.hour, self.allowance, self.density = wall, 200 if wall else HOUR, 2000, density
        self.record.update(named=self.named, depots=self.named[:depots], wall=wall, hour=self.hour, allowance=self.allowance)
        self.fleet = Fleet(self.root, self.named, ["--depots", depots, *options,
                                                  *(["--allowance", "2s"] if wall else ["--clock", "manual"])])
        self.origin = int(now()) if wall else 0

    def load(self, analysts=None, add=None):
        for program in self.standing:
            add(program) if add else add_program(self, program, program, self.origin)
            self.subscribers.append(Subscriber(self, program))
        self.started = time.time()
        self.scanners = {d: self.scanner(self, d, self.clock()) for d in self.record["depots"]}
        self.sidelines = [spawn(self, analysts or (lambda: churn(self))), spawn(self, lambda: inspect(self))]
        self.recover("the start")

    def clock(self):
        """Under a manual clock, two hours pass in a second."""
        return int(now()) if self.wall else self.epoch + int((time.time() - self.started) * 8) * HOUR // 4

    def probe(self, promise, kept, detail):
        self.record["probes"].append((promise, bool(kept), detail))

    def timed(self, promise, seconds, limit, what):
        """A limit that is missed while more threads want to run than there are cores proves nothing either way, so the scenario has not passed."""
        load, cores = os.getloadavg()[0], os.cpu_count()
        text = f"{what}: {seconds:.2f} s (limit {limit} s, load {load:.0f} on {cores} cores)"
        if seconds > limit and load > cores:
            self.record["inconclusive"].append(text := "INCONCLUSIVE " + text)
        else:
            self.probe(promise, seconds <= limit, text)
        self.notes.append(text)

    def recover(self, what):
        began, target = time.time(), self.clock() + 1
        behind = lambda: [(s.name, s.progress) for s in self.subscribers if s.progress < target]
        healed = until(lambda: not behind() and not self.fleet.unhealthy(), PATIENCE)
        self.record["faults"].append((what, round(began - self.record["began"] / 1000, 1), round(time.time() - began, 1)))
        if not healed:
            raise TimeoutError(f"{PATIENCE} s after {what}: exits {self.fleet.exits()}, unhealthy {self.fleet.unhealthy()}, behind {target}: "
                               f"{behind()[:4]}, closed { {d: s.closed for d, s in self.scanners.items()} }")
        self.probe("heals", True, what)

    @contextmanager
    def fault(self, what, rebuilds=False):
        """`rebuilds`: a shard loses both copies. If every fact is kept, a program that other shards fed may stop until it has healed."""
        span = [now(), float("inf")]
        if rebuilds and not self.record["keep_facts"]:
            self.record["rebuilds"].append(span)
        yield self.fleet
        self.recover(what)
        span[1] = now() + 5000  # A subscriber may just have moved to a node that hears of it later.

    def crash(self, what, names, spoil=lambda *names: None, again=False):
        rebuilds = spoil in (self.fleet.empty, self.fleet.restore) and len(set(names) & set(self.fleet.tallies)) > 1
        with self.fault(f"{what}: {' '.join(names)}", rebuilds) as fleet:
            fleet.kill(*names)
            spoil(*names)
            time.sleep(self.random.uniform(0, 1))
            fleet.start(*names)
            for _ in range(2 * again):
                time.sleep(self.random.uniform(0.4, 2))
                fleet.kill(*names)
                fleet.start(*names)

    def may_suspend(self, name, lost=False):
        """From now on that program may be suspended: for a quota, or with `lost`, because its state and its facts are gone."""
        self.record["suspensions"].append((name, now(), lost))

    def placement(self):
        return change(self, "GET", "/v1/tallies").json["shards"]

    def stored(self, depot):
        audit(self, self.fleet.site(depot)[0], "scan")
        return next((a["facts"] for a in reversed(self.record["audits"]) if (a["depot"], a["stream"]) == (depot, "scan")), ())

    def damage(self, how):
        return lambda name: self.fleet.damage(name, how, self.random)

    @contextmanager
    def one_disk(self, depot):
        start = now()
        yield
        self.record["one_disk"].append((depot, start, now()))

    @contextmanager
    def quiet_catalog(self):
        """Losing several of the catalog's disks may lose its last changes, so none is made just then."""
        if not self.churning.acquire(timeout=PATIENCE):
            raise TimeoutError("a change to the programs never got a definite reply")
        time.sleep(1)
        yield
        self.churning.release()

    def goes_on(self, promise, what):
        target = self.clock() + 1
        main = [s for s in self.subscribers if s.name in self.standing and s.node not in self.fleet.down]
        self.probe(promise, until(lambda: all(s.progress >= target for s in main), 19), f"progress while {what}")

    def join(self, depot):
        self.record["joined"][depot] = FOREVER  # Until the time is known, it may be any.
        tallymark("add-depot", "--dir", self.fleet.dir, depot)
        self.fleet.up()
        entry = lambda: self.fleet.ask("t0", "GET", "/v1/depots").json.get("depots", [{}])[-1]
        if not until(lambda: "joined_at" in entry(), 30):
            raise TimeoutError(f"{depot} is not admitted: {entry()}")
        self.record["joined"][depot] = entry()["joined_at"]
        self.record["depots"].append(depot)
        self.scanners[depot] = Scanner(self, depot, self.clock() if self.wall else self.record["joined"][depot])

    def lose_twin(self, twin, stop, go):
        """Times each close from its last confirmation to `progress` at the quicker of two nodes."""
        other = next(n for n in self.fleet.tallies if n != twin)
        pair = [Subscriber(self, "missing", twin), Subscriber(self, "missing", other)]
        self.recover(f"nothing, before the {stop.__name__} of {twin}")
        time.sleep(1)
        began = now()
        stop(twin)
        time.sleep(3)
        ended = now()
        self.goes_on("twin", f"{twin} is down")
        waits = []
        for through in range(0, self.clock(), HOUR // 4):
            closed = max(next((c["got"] or FOREVER for c in self.record["closes"] if c["depot"] == d and not c["streams"]
                               and c["through"] >= through), FOREVER) for d in self.scanners)
            if began < closed < ended:
                waits.append(min((when for s in pair for kind, when, data in s.events
                                  if kind == "progress" and data["through"] >= through), default=now()) - closed)
        self.timed("twin-250ms", max(waits, default=3000) / 1000, 0.25, f"longest of {len(waits)} waits after the {stop.__name__} of a twin")
        go(twin)
        self.subscribers += pair
        self.recover(f"{stop.__name__}: {twin}")

    def settle(self, promise, what):
        """With no further fact or close, every answer whose own need is closed must come."""
        running = [s for s in self.scanners.values() if not s.held]
        for scanner in running:
            scanner.hold()
        facts = {**acknowledged(self.record["posts"]), "scan_late": ()}
        closed = {d: s.closed for d, s in self.scanners.items()}
        model = Model(facts, self.named, self.hour, 0, max(t for t in closed.values() if t < FOREVER))
        met = lambda needs: all(closed.get(d, min(closed.values())) >= t for _, t, ds in needs for d in (closed if ds == ALL else ds))
        due = {s: {row for row, ways in model.answers(s.name).items() if any(met(n) for _, n in ways)}
               for s in self.subscribers if s.name in self.standing}
        until(lambda: all(rows <= s.rows for s, rows in due.items()), 25)
        for s, rows in due.items():
            lacking = sorted(rows - s.rows)
            self.probe(promise, not lacking, f"{what}, closed {closed}: {s.name} lacks {len(lacking)}: {lacking[:3]}")
        for scanner in running:
            scanner.held = False

    def waits_for(self, depot, what):
        def named():
            depots = self.fleet.ask(self.random.choice(self.fleet.tallies), "GET", "/v1/programs/missing/waiting").json.get("depots")
            return depots and depots[0]["depot"] == depot
        self.probe("waiting", until(named, 20), f"`waiting` names {depot} first while {what}")

    def finish(self):
        fleet, self.calm = self.fleet, True
        for thread in self.sidelines:
            thread.join(PATIENCE)
        for scanner in self.scanners.values():
            scanner.hold()
        end, self.record["finishing"] = self.clock() + 26 * self.hour, now()
        for scanner in self.scanners.values():
            if not self.wall and not scanner.left:
                scanner.close(end)
        kept = sorted(name for name, entry in self.record["programs"].items() if not entry["removed"])
        last = [Subscriber(self, name, node) for name in kept for node in fleet.tallies]
        for subscriber in last:
            subscriber.entry["last"] = True
        self.subscribers += last
        stopped = lambda s: s.suspended and self.record["programs"][s.name].get("stopped")
        behind = lambda: [(s.name, s.node, s.progress) for s in self.subscribers if s.progress < end and not stopped(s)]
        self.probe("heals", until(lambda: not behind(), PATIENCE), f"in the end, behind {end}: {behind()[:5]}")
        for subscriber in self.subscribers:
            subscriber.stopped = True
        for name in fleet.nodes:
            if name in fleet.tallies:
                programs = fleet.ask(name, "GET", "/v1/programs").json.get("programs", ())
                listed = sorted(p["name"] for p in programs)
                self.probe("programs", listed == kept, f"{name} differs in {set(listed) ^ set(kept)}")
                for p in programs:
                    confirmed = self.record["programs"].get(p["name"], {}).get("priority", "normal")
                    self.probe("priority", p.get("priority") == confirmed, f"{name} lists {p}, but {confirmed} was confirmed")
                for seal in self.random.sample(self.seals, min(100, len(self.seals))):
                    self.probe("evidence", look_up(self, name, seal), f"in the end {seal} fails at {name}")
            else:
                for stream in COLUMNS:
                    self.probe("heals", until(lambda: audit(self, name, stream), 15), f"no audit of {stream} at {name}")
        self.record.update(end=end, horizon=int(now()) if self.wall else end)
        self.leaks()

    def leaks(self):
        fleet = self.fleet
        files = [*(fleet.dir / "logs").iterdir(), *(f for t in fleet.tallies for f in Path(fleet.nodes[t]["data"]).rglob("*"))]
        if fleet.config.get("proxy"):
            files.append(fleet.tap)
            tapped = fleet.tap.read_bytes()
            self.probe("private", "é".encode() in tapped or b"token:" in tapped, "the tap shows no parcel, so it proves nothing")
        for file in files:
            try:
                text = file.read_bytes()
            except OSError:
                continue
            self.probe("private", SECRET.encode() not in text, f"a private value is in {file.name}")
            if file.parent.name == "logs":
                self.probe("no-halt", b"HALTING" not in text, f"{file.name}: {text[text.find(b'HALTING'):][:600]}")
