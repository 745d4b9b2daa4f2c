"""Episodes in which a machine fails: its power, its disk or its clock. Others demand that the fleet goes on during a fault."""
import contextlib
import time
from pathlib import Path

from faults import Faults
from fleet import now, until
from machines import flip_a_bit

PATIENCE_SECONDS = 30  # for what is promised within seconds, on a machine that may be loaded
HOUR = 3600
HEAVY = """.decl n(x: number, at: time)
.decl out(x: number, at: time)
.output out
n(0, t) :- scan{at: t}.
n(x + 1, t) :- n(x, t), x < 40000.
out(x, t) :- n(x, t), x %% 39999 = %d, !{ dispatch{at: u}, t < u, u <= t + 2s }.
"""


class MachineFaults(Faults):
    @contextlib.contextmanager
    def power_cut(self, *nodes):
        self.fleet.kill(*nodes)
        with self.noted("power cut", nodes):
            for thread in [self.run.spawn(self.fleet.disks[node].cut_power) for node in nodes if node in self.fleet.disks]:
                thread.join()
            yield
        self.fleet.start(*nodes)

    @contextlib.contextmanager
    def damage(self, node):
        self.fleet.kill(node)
        data, log = Path(self.fleet.nodes[node]["data"]), Path(self.fleet.nodes[node]["log"])
        kept, logged = set(data.glob("damaged-*")), log.stat().st_size
        with self.noted("damage", [node]):
            self.flip_a_bit(node)
            yield
        self.fleet.start(node)
        self.once_healed.append(lambda: self.run.record.note("damaged store", node=node, found=b"damaged" in log.read_bytes()[logged:],
                                                             kept=[len(list(store.rglob("*"))) for store in set(data.glob("damaged-*")) - kept]))

    def flip_a_bit(self, node):
        flip_a_bit(self.rng, self.fleet.nodes[node]["data"])

    @contextlib.contextmanager
    def full(self, *nodes):
        with self.noted("full", nodes):
            for node in nodes:
                self.fleet.disks[node].fill()
            yield
        for node in nodes:
            self.fleet.disks[node].make_room()

    @contextlib.contextmanager
    def machine(self, what, fault, value, *nodes):
        for node in nodes:
            self.fleet.machines.set(node, fault, value)
        with self.noted(what, nodes):
            yield
        for node in nodes:
            self.fleet.machines.set(node, fault, 0)

    def hang(self, node):
        return self.machine("hung", "syncs_hang", 1, node)

    def some_nodes(self):
        """One node, a site, or every tally node. The depot that joins has no disk of its own."""
        site = self.fleet.site(self.rng.choice(self.run.depots[:-1]))
        return self.rng.choice(([self.rng.choice(site)], site, [self.rng.choice(self.fleet.tallies)], self.fleet.tallies))

    def some_power_cut(self):
        self.overlap(self.power_cut(*self.some_nodes()), self.storm())

    def site_power_cut(self):
        self.overlap(self.power_cut(*self.fleet.site(self.rng.choice(self.run.depots[:-1]))))

    def tallies_power_cut(self):
        """The depots are silent afterwards, so that what was delivered cannot simply be derived again."""
        with contextlib.ExitStack() as silence:
            with self.power_cut(*self.fleet.tallies):
                silence.enter_context(self.cut(*self.serving_depots()))
            for _ in range(12):
                self.run.staff.provoked.set()
                time.sleep(0.5)

    def all_power_cut(self):
        nodes = list(self.fleet.disks)
        self.overlap(self.power_cut(*nodes))
        if self.rng.random() < 0.5:
            time.sleep(self.rng.uniform(0.5, 4))
            self.overlap(self.power_cut(*nodes))

    def member_full(self):
        site = self.fleet.site(self.rng.choice(self.run.depots[:-1]))
        with self.full(*self.rng.sample(site, self.rng.choice((1, 2)))):
            time.sleep(self.rng.uniform(4, 9))

    def tallies_full(self):
        with self.full(*self.rng.sample(self.fleet.tallies, self.rng.choice((1, len(self.fleet.tallies))))):
            time.sleep(self.rng.uniform(4, 12))

    def syncs_fail(self):
        """No byte is damaged, so this takes no disk, even at both members or at every tally node."""
        with self.machine("failed sync", "syncs_to_fail", self.rng.choice((1, 1, 3)), *self.some_nodes()):
            time.sleep(3)

    def member_damaged(self):
        self.overlap(self.damage(self.rng.choice(self.fleet.site(self.rng.choice(self.serving_depots())))))

    def tally_damaged(self):
        self.overlap(self.damage(self.rng.choice(self.fleet.tallies)), self.storm())

    def tally_hung(self):
        with self.hang(self.rng.choice(self.fleet.tallies)):
            time.sleep(self.rng.uniform(3, 8))

    def member_hung(self):
        """Either the site takes facts, or its health says that it cannot."""
        depot = self.rng.choice(self.serving_depots())
        with self.hang(self.rng.choice(self.pair(depot))):
            begun, health = now(), {}

            def shows():
                health.update({node: self.fleet.call(node, "GET", "/v1/health", timeout=3).status for node in self.fleet.site(depot)})
                return self.has_acknowledged(depot, begun) or 503 in health.values()

            until(shows, PATIENCE_SECONDS, 0.5)
            self.run.record.note("hung", depot=depot, begun=begun, health=health)

    def member_clock_wrong(self):
        depot = self.rng.choice(self.serving_depots())
        node = self.rng.choice(self.pair(depot))
        with self.machine("wrong clock", "clock_shift_seconds", self.rng.choice((-HOUR, 20, HOUR, 24 * 365 * 70 * HOUR)), node):
            if self.rng.random() < 0.4:
                self.overlap(self.kill(node))
            self.demand_progress("wrong clock", ["alert"])

    def tally_clock_wrong(self):
        """The judge orders changes by the tally nodes' clocks, so none are made meanwhile."""
        self.run.staff.hands_off.set()
        until(lambda: not self.run.changes_under_way, 30)
        time.sleep(1.5)
        with self.machine("wrong clock", "clock_shift_seconds", self.rng.choice((-HOUR, HOUR)), self.rng.choice(self.fleet.tallies)):
            self.demand_progress("wrong clock", ["alert"])
        self.run.staff.hands_off.clear()

    # Each of these holds one fault until the fleet has gone on in spite of it, or for PATIENCE_SECONDS.

    def pair(self, depot):
        listed = self.run.insist("depots", self.fleet.tallies, "GET", "/v1/depots").json["depots"]
        return next([entry["owner"], entry["replica"]] for entry in listed if entry["depot"] == depot)

    def has_acknowledged(self, depot, begun):
        return self.run.scanners[depot].last_acknowledged > begun

    def demand_acks(self, during, depots):
        begun = now()
        until(lambda: all(self.has_acknowledged(depot, begun) for depot in depots), PATIENCE_SECONDS)
        self.run.record.note("acks demanded", during=during, depots=depots, begun=begun)

    def demand_progress(self, during, programs):
        through = self.run.clock() + 1000
        until(lambda: all(self.run.roamers[program].has_reached(through) for program in programs), PATIENCE_SECONDS)
        self.run.record.note("progress demanded", during=during, programs=programs, through=through)

    def member_lost(self):
        """The site has a spare."""
        depot = self.rng.choice(self.serving_depots())
        with self.rng.choice((self.kill, self.pause, self.cut))(self.rng.choice(self.pair(depot))):
            self.demand_acks("lost member", [depot])

    def twin_lost(self):
        twin = self.rng.choice(self.rng.choice(self.shards())["twins"])
        with self.rng.choice((self.kill, self.pause, self.cut))(twin):
            self.demand_progress("lost twin", ["alert", "local"])

    def site_alone(self):
        """If the schema grows meanwhile, the site rightly puts off a call that names the new part (G2). It must still take the old columns."""
        depot, revision = self.rng.choice(self.serving_depots()), self.run.revision
        with self.cut(depot):
            time.sleep(3)
            if self.run.revision > revision:
                self.run.spawn(lambda: time.sleep(1) or self.run.scanners[depot].send_plain())
            self.demand_acks("cut-off site", [depot])

    def heavy_programs(self):
        """Recursions that feed a negation, in the lane of `local`. They need tens of thousands of steps for each scan."""
        names = [f"heavy{now()}-{number}" for number in range(3)]
        for number, name in enumerate(names):
            self.run.insist("attack's deploy", self.fleet.tallies, "PUT", f"/v1/programs/{name}", HEAVY % number, token=self.fleet.cluster["analyst_token"], program=name)
        time.sleep(4)
        self.demand_progress("heavy programs", ["alert", "local"])
        for name in names:
            self.run.insist("delete", self.fleet.tallies, "DELETE", f"/v1/programs/{name}", program=name)

    def no_quorum(self):
        """The fleet has one shard, and only one of its twins can be reached."""
        twin = self.rng.choice(self.shards()[0]["twins"])
        with self.cut(*(node for node in self.fleet.tallies if node != twin)):
            self.run.rendezvous = twin
            time.sleep(1)
            self.run.call("change without quorum", twin, "POST", "/v1/tokens", {"name": "nobody", "role": "monitor"}, timeout=20)
            self.demand_acks("no quorum", self.serving_depots())
            self.demand_progress("no quorum", ["alert"])
            self.run.rendezvous = None
