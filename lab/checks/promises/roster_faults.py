"""Episodes in which nodes and depots come and go, a name is used again, or a depot may not disclose."""
import time

import clients
import model
from faults import HEALING_SECONDS
from fleet import now, until
from machine_faults import PATIENCE_SECONDS
from moves_and_limits import MovesAndLimits

CAP = 40


class RosterFaults(MovesAndLimits):
    def persevere(self, *words):
        """These commands are safe to run again, and a fault may make one give up."""
        if not until(lambda: self.fleet.command(*words).returncode == 0, HEALING_SECONDS, 1):
            self.command(*words)

    def start_new(self, node):
        self.fleet.ended.add(node)
        self.fleet.reload()
        self.fleet.start(node)

    def runs_a_shard(self, node):
        return any(node in shard["twins"] + shard["leaving"] for shard in self.shards())

    def tally_joins_and_leaves(self):
        """It is given a shard, and every subscriber reads from it. Then it is removed while another node is killed."""
        fleet, node = self.fleet, f"t{len(self.fleet.tallies) + len(self.fleet.removed)}"
        fleet.ended.add(node)
        self.persevere("add-tally", node)
        self.start_new(node)
        self.persevere("move-shard", 0, node, self.rng.choice(fleet.tallies[:3]))
        self.run.rendezvous = node
        self.demand_progress("new tally node", ["alert", "local"])
        self.run.rendezvous = None
        fleet.forget(node)
        killing = self.run.spawn(self.overlap, self.kill(self.rng.choice(fleet.tallies)))
        self.persevere("remove-node", node)
        killing.join()
        self.run.record.note("removed", node=node, has_ended=until(lambda: not fleet.pid(node), PATIENCE_SECONDS), runs_a_shard=self.runs_a_shard(node))
        fleet.kill(node)

    def spare_exchanged(self):
        """Only the new spare can stand in afterwards."""
        depot = self.rng.choice([depot for depot in self.serving_depots() if depot in self.run.depots[:-1]])
        new = f"{depot}-{'defgh'[sum(node.startswith(depot) for node in self.fleet.removed)]}"
        self.fleet.ended.add(new)
        self.persevere("add-spare", depot, new)
        self.start_new(new)
        until(lambda: self.fleet.call(new, "GET", "/v1/health").status == 200, HEALING_SECONDS)
        old = next(node for node in self.fleet.site(depot) if node not in self.pair(depot))
        self.fleet.forget(old)
        self.persevere("remove-node", old)
        self.fleet.kill(old)
        self.demand_acks("change of spares", [depot])
        with self.kill(self.rng.choice(self.pair(depot))):
            self.demand_acks("lost member", [depot])

    def twin_replaced(self):
        """The twin stays dead until a free node has its place."""
        until(lambda: not any(shard["leaving"] for shard in self.shards()), HEALING_SECONDS, 1)
        twin = self.rng.choice(self.shards()[0]["twins"])
        with self.kill(twin):
            self.run.record.note("dead twin", node=twin, is_replaced=until(lambda: twin not in self.shards()[0]["twins"], HEALING_SECONDS, 1))
            self.demand_progress("lost twin", ["alert", "local"])

    def members_emptied_in_turn(self):
        """An acknowledgement shows that the first disk is whole again, so the second may go at once."""
        depot = self.rng.choice(self.serving_depots())
        for node in self.rng.sample(self.pair(depot), 2):
            with self.empty(node):
                pass
            self.demand_acks("refilled member", [depot])

    def depot_leaves(self):
        """It closes for ever, and its nodes keep running."""
        depot, scanner = self.run.depots[2], self.run.scanners[self.run.depots[2]]
        with scanner.at_work:
            scanner.dismissed.set()
            scanner.close(model.FOR_EVER)
        self.offer_a_late_fact(depot, "a close for ever", at=self.run.clock() + 60000)
        self.overlap(self.kill(*self.fleet.tallies))
        self.demand_progress("depot that left", ["alert", "local"])

    def silent_through_a_restart(self):
        """Every tally node starts, and a program is added that needs the silent site's past."""
        def restart_and_deploy():
            self.overlap(self.kill(*self.fleet.tallies))
            self.run.staff.deploy_lasting(f"late{now()}", "missing", 3000)

        self.silent_site(restart_and_deploy)

    def name_used_again(self):
        """A node is cut off while the name goes to another program. The fleet may put that off, but not confirm it and serve the first."""
        run, staff, name = self.run, self.run.staff, f"reused{now()}"
        stale, *others = self.rng.sample(self.fleet.tallies, len(self.fleet.tallies))
        first, second, path = f"{name}#1", f"{name}#2", f"/v1/programs/{name}"

        def note_origin(holder, node):
            reply = self.fleet.call(node, "GET", path + "/rows?limit=1", timeout=10)
            if reply.status == 200:
                run.record.note("stream's origin", holder=holder, node=node, origin=reply.json["origin"])
            return reply.status == 200

        def use_again():
            with staff.tables_lock:
                run.insist("versions", others, "GET", path + "/versions", program=first)
                run.insist("delete", others, "DELETE", path, program=first)
            staff.deploy(second, "selected", "out", nodes=others)

        staff.deploy(first, "selected", "depart")
        until(lambda: note_origin(first, stale), PATIENCE_SECONDS)
        with self.cut(stale):
            change = run.spawn(use_again)
            change.join(PATIENCE_SECONDS)
            for _ in range(0 if change.is_alive() else 3):
                note_origin(second, stale)
        change.join()
        until(lambda: note_origin(second, stale), PATIENCE_SECONDS)
        staff.remove(second)

    def capped(self):
        """The cap must hold through the loss of a depot's disk and of a tally node's, and the program must miss nothing once it is resumed."""
        run, tallies, name = self.run, self.fleet.tallies, f"capped{now()}"
        run.insist("suspend", tallies, "PUT", "/v1/blinding/caps", {"program": name, "values": CAP}, program=name)
        run.staff.ever_stopped.add(name)
        run.staff.deploy_lasting(name, "selected", "pickup", start=run.clock())
        time.sleep(2)
        self.overlap(self.empty(self.rng.choice(self.pair(self.rng.choice(self.serving_depots())))), self.empty(self.rng.choice(tallies)))
        until(lambda: "suspended" in self.fleet.call(self.rng.choice(tallies), "GET", f"/v1/programs/{name}").json, PATIENCE_SECONDS, 0.5)
        for node in tallies:
            clients.Subscriber(run, name, "visitor").listen(node, 1)
        run.record.note("cap ends", program=name, values=CAP)
        run.staff.release(name, tallies, run.insist)

    def wrong_key(self):
        """Its tokens would match no other depot's, and so raise false alerts."""
        depot = self.rng.choice(self.serving_depots())
        site, file = self.fleet.site(depot), next((self.fleet.dir / "keys").glob(f"*/{depot}.blinding.key"))
        right = file.read_text()
        with self.kill(*site):
            file.write_text(f"{self.rng.getrandbits(256):064x}\n")
        self.demand_acks("wrong key", [depot])
        self.await_trouble(depot, "wrong_key")
        time.sleep(6)
        with self.kill(*site):
            file.write_text(right)
