"""Episodes in which a node gets another machine, the catalog is restored, history is loaded, or a program meets a limit."""
import gzip
import json
import time
from pathlib import Path

import model
import traffic
from faults import HEALING_SECONDS
from fleet import Fleet, now, until
from machine_faults import PATIENCE_SECONDS
from site_faults import SiteFaults

DAY_MS = 24 * 3_600_000
UNMET = 'out(p) :- sighting{parcel: p, at: t, status: "seen"}, !{ sighting{parcel: p, at: u}, t < u, u <= t + %d }.'
KEPT_TOO_LONG = {
    "longer": UNMET % (model.OFFSITE_MS + 1),
    "joined": "out(p) :- sighting{parcel: p, depot: d}, sighting{parcel: p, depot: e}, d != e.",
    "stateful": '.state seen(parcel: symbol)\n+seen(p) @ t :- sighting{parcel: p, at: t, status: "seen"}.\nout(p) :- sighting{parcel: p, at: t}, seen(p) @ t.',
}
# Were either taken for a mismatch or for no value, the program would answer, or its progress would pass the scans.
PAST_THE_LIMITS = {
    "a pattern": 'out(r) :- scan{route: r}, !match(cat(r, "(a{900})(b{900})(c{900})(d{900})(e{900})(f{900})"), "x").',
    "a text": "out(a0) :- scan{route: a0}, %s, strlen(a25) > 0." % ", ".join(f"a{n + 1} = cat(a{n}, a{n})" for n in range(25)),
}


def program_of(rules):
    return f".decl out(x: symbol)\n.output out\n{rules}\n"


class MovesAndLimits(SiteFaults):
    def work(self):
        if "catalog_restored" in self.run.scenario.episodes:
            self.first_catalog = self.back_up_catalog()
        super().work()

    def recover_from_a_kill(self, node, whole):
        """It notes no healing, since the judge would take the rest of the episode for calm."""
        self.overlap(self.kill(node))
        if not until(lambda: not self.fleet.unwell(whole), HEALING_SECONDS, 0.3):
            self.run.record.note("stuck", what=f"the fleet did not recover from a kill of {node}")

    # Other machines

    def move(self, node):
        """The old machine keeps its configuration, its certificate and its disk, and comes back once the new one serves."""
        fleet, host = self.fleet, self.fleet.new_host()
        old = Fleet(fleet.product, fleet.root, self.run.record)
        old.dir, old.nodes, old.cluster, old.tls, old.children = fleet.home(node), {node: fleet.nodes[node]}, fleet.cluster, fleet.tls, fleet.children
        self.run.record.note("early move", node=node, exit=fleet.command("move-node", node, "--host", host).returncode)
        fleet.kill(node)
        with self.noted("moved", [node]):
            self.command("move-node", node, "--host", host)
        fleet.set_up(host)
        fleet.reload()
        fleet.ended.discard(node)
        self.heal(whole=True)
        old.start(node)
        until(lambda: old.call(node, "GET", "/v1/health", timeout=2).status or not old.pid(node), PATIENCE_SECONDS)
        time.sleep(5)
        statuses = [old.call(node, "GET", path).status for path in ("/v1/health", "/v1/programs/alert/rows" if node in fleet.tallies else "/v1/facts/scan")]
        self.run.record.note("old machine", node=node, statuses=statuses)
        old.kill(node)

    def tally_moved(self):
        self.move(self.rng.choice(self.fleet.tallies))

    def member_moved(self):
        self.move(self.rng.choice(self.fleet.site(self.rng.choice(self.run.depots[:-1]))))

    # The catalog

    def back_up_catalog(self):
        backup = self.fleet.root / "old" / f"catalog-{now()}"
        backup.parent.mkdir(exist_ok=True)
        self.command("backup", self.rng.choice(self.fleet.tallies), "--to", backup)
        return backup

    def stop_changes(self):
        """A loss of all the catalog's disks may take its very last changes."""
        self.run.staff.hands_off.set()
        until(lambda: not self.run.changes_under_way, 30)
        time.sleep(1.5)

    def restore_catalog(self, backup):
        with self.empty(*self.fleet.tallies):
            self.command("restore", self.rng.choice(self.fleet.tallies), "--from", backup)
        self.run.staff.hands_off.clear()

    def catalog_restored(self):
        """The depots' copies are newer than the backup, and must win."""
        self.stop_changes()
        self.restore_catalog(self.first_catalog)

    def only_the_backup_knows(self):
        """A program is added while every depot is down, so the backup must win."""
        name = f"saved{now()}"
        self.stop_changes()
        with self.kill(*[node for node in self.fleet.nodes if node not in self.fleet.tallies]):
            self.run.staff.deploy_lasting(name, "selected", "depart")
            self.restore_catalog(self.back_up_catalog())
        self.heal(whole=False)
        self.run.insist("known to the backup", self.fleet.tallies, "GET", f"/v1/programs/{name}")

    # History

    def load_history(self):
        """The command is killed in each of its stages, and a member each time, and is then run to its end, and once more. The live scanners have begun."""
        run, rng, archive, facts = self.run, self.rng, self.fleet.root / "old" / "archive", {}
        for ago in (400 * DAY_MS, 3 * DAY_MS, DAY_MS + 15000, DAY_MS // 2):
            for journeys in traffic.journeys(rng, run.depots[:-1], run.begin - ago, run.begin - ago + 30000, 20, 0).values():
                for stream, fact in journeys:
                    if stream != "damage":
                        facts.setdefault(stream, []).append(fact._replace(weight=model.DEFAULT_WEIGHT) if stream == "scan" else fact)
        for stream, rows in facts.items():
            (archive / stream).mkdir(parents=True)
            rng.shuffle(rows)
            columns = [column for column in model.COLUMNS[stream] if column != "weight"]
            (archive / stream / "a.csv").write_text("".join(",".join(map(str, row[:len(columns)])) + "\n" for row in [columns, *rows[::2], *rows[:50]]))
            (archive / stream / "b.json.gz").write_bytes(gzip.compress("".join(json.dumps(dict(zip(columns, row))) + "\n" for row in rows[1::2]).encode()))
        words, sent = ("ingest", "--time-unit", "ms", "--history", archive, "--allowance", f"{run.allowance}ms"), now()

        def counts():
            return self.fleet.call("d000-a", "GET", f"/v1/counts/scan?through={run.begin - DAY_MS}", timeout=1).json

        sorting = time.time() + rng.uniform(0.5, 1.5)
        stages = {"sorting": lambda: time.time() > sorting, "sending": lambda: counts().get("held"), "closing": lambda: counts().get("closed"),
                  "handing over": lambda: self.fleet.call("d000-a", "GET", "/v1/clock", timeout=1).json.get("mode") == "wall"}
        for stage, has_begun in stages.items():
            load = self.fleet.client(*words)
            until(lambda: has_begun() or load.poll() is not None, PATIENCE_SECONDS, 0.002)
            load.kill()
            run.record.note("history stopped", stage=stage, exit=(code := load.wait()))
            if code == 0:
                break
            self.recover_from_a_kill(rng.choice([node for node in self.fleet.nodes if node not in self.fleet.tallies]), whole=False)
        else:
            code = self.fleet.client(*words).wait()
        for stream, rows in facts.items():
            for depot in run.depots[:-1]:
                run.record.note("ingested", sent=sent, depot=depot, stream=stream, facts=[fact for fact in rows if fact.depot == depot], exit=code, history=True)
        run.record.note("history again", exit=self.fleet.client(*words).wait())

    # Limits

    def restart_a_tally_node(self):
        self.recover_from_a_kill(self.rng.choice(self.fleet.tallies), whole=True)

    def past_the_limits(self):
        run, tallies = self.run, self.fleet.tallies
        until(lambda: run.scanners["d000"].acked, PATIENCE_SECONDS)
        for what, rules in PAST_THE_LIMITS.items():
            name = f"past{now()}"
            path = f"/v1/programs/{name}"
            deployed = run.insist("attack's deploy", tallies, "PUT", path, program_of(rules), program=name)
            if deployed.status not in (200, 201):
                raise RuntimeError(deployed.text)
            until(lambda: "suspended" in self.fleet.call(self.rng.choice(tallies), "GET", path).json, PATIENCE_SECONDS, 0.5)
            self.restart_a_tally_node()
            until(lambda: "suspended" in self.fleet.call(tallies[0], "GET", path).json, PATIENCE_SECONDS, 0.5)
            page = run.insist("page past the limits", tallies, "GET", path + "/rows").json
            run.record.note("past the limits", what=what, suspended=run.insist("shown", tallies[:1], "GET", path).json.get("suspended"),
                            rows=page["answers"][:3], through=page.get("through"), first_fact=min(fact.at for fact in run.scanners["d000"].acked))
            run.insist("delete", tallies, "DELETE", path, program=name)

    def files_with(self, parcel):
        def has_it(path):
            try:
                text = path.read_bytes()
            except OSError:
                return False
            return parcel.encode()[:-4] in text  # the store has the last four bytes of a key only as its hash

        return [str(path.relative_to(self.fleet.root)) for node in self.fleet.tallies for path in Path(self.fleet.nodes[node]["data"]).rglob("*") if has_it(path)]

    def kept_off_site(self):
        """The parcel is seen again in time, so it is in no answer. There is only one, since several rows would be stored compressed."""
        run, tallies, name = self.run, self.fleet.tallies, f"unmet{now()}"
        for program, rules in {**KEPT_TOO_LONG, name: UNMET % model.OFFSITE_MS}.items():
            run.insist("offsite deploy", tallies, "PUT", f"/v1/programs/{program}", program_of(rules), program=program, fits=program == name)
        parcel = f"{self.rng.getrandbits(64):016x}"

        def sight(depot, at, status):
            fact = {"parcel": parcel, "depot": depot, "at": at, "status": status}
            if (reply := run.insist("sightings", self.fleet.site(depot), "POST", "/v1/facts/sighting", fact)).status != 200:
                raise RuntimeError(reply.text)

        with run.scanners["d001"].at_work:  # it closes nothing meanwhile, so the rows are needed
            with run.scanners["d000"].at_work:
                sight("d000", seen := run.clock() + 1000, "seen")
            while_needed = until(lambda: self.files_with(parcel), PATIENCE_SECONDS, 0.5)
            sight("d001", seen + model.OFFSITE_MS, "gone")
        self.restart_a_tally_node()
        until(lambda: run.roamers["alert"].has_reached(seen + 2 * model.OFFSITE_MS), HEALING_SECONDS)
        passed = now()
        until(lambda: not self.files_with(parcel), PATIENCE_SECONDS, 0.5)
        run.record.note("rows off site", while_needed=while_needed, afterwards=self.files_with(parcel), waited=now() - passed)
        run.insist("delete", tallies, "DELETE", f"/v1/programs/{name}", program=name)
