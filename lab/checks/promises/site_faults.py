"""Episodes in which a whole site is restored, goes back in time, shuts or is lost. They follow the runbook."""
import contextlib
import json
import shutil
import time

from faults import HEALING_SECONDS
from fleet import now, until
from machine_faults import PATIENCE_SECONDS, MachineFaults

HOLIDAY_MS = 45000


class SiteFaults(MachineFaults):
    def work(self):
        if "old_backup" in self.run.scenario.episodes:
            for depot in self.run.depots[:-1]:
                self.back_up(depot, f"first-{depot}")
        super().work()

    def command(self, *words):
        done = self.fleet.command(*words)
        self.run.record.note("command", words=list(map(str, words)), exit=done.returncode, output=(done.stdout + done.stderr)[-500:])
        return done.returncode == 0

    def back_up(self, depot, name):
        backup = self.fleet.root / "old" / name
        backup.parent.mkdir(exist_ok=True)
        return self.command("backup", self.rng.choice(self.fleet.site(depot)), "--to", backup) and backup

    @contextlib.contextmanager
    def quiet_site(self):
        """A founding depot that has closed something, with its scanner and its auditors kept away."""
        depot = self.rng.choice(self.run.depots[:-1])
        until(lambda: self.run.scanners[depot].closed, PATIENCE_SECONDS)
        with self.run.scanners[depot].at_work:
            self.run.under_repair.add(depot)
            yield depot, self.fleet.site(depot)
            self.run.under_repair.remove(depot)

    def restored(self):
        """The site is cut off first, so the backup has all that the tally nodes have seen."""
        with self.quiet_site() as (depot, site), self.cut(depot):
            time.sleep(1)
            if backup := self.back_up(depot, f"backup-{now()}"):
                refused = self.fleet.command("restore", site[0], "--from", backup).returncode
                self.run.record.note("restore over a store", exit=refused)
                with self.empty(*site):
                    self.command("restore", self.rng.choice(site), "--from", backup)

    @contextlib.contextmanager
    def disks_set_aside(self, site):
        """The body changes both disks while the nodes are down."""
        self.fleet.kill(*site)
        with self.noted("kill", site):
            for node in site:
                shutil.rmtree(self.fleet.root / "old" / f"{node}.newest", ignore_errors=True)
                self.fleet.copy_disk(node, self.fleet.root / "old" / f"{node}.newest")
            yield
        self.fleet.start(*site)
        until(lambda: all(self.fleet.call(node, "GET", "/v1/health", timeout=1).status for node in site), PATIENCE_SECONDS)

    def bring_a_disk_back(self, site):
        with self.empty(*site):
            node = self.rng.choice(site)
            self.fleet.put_disk_back(node, self.fleet.root / "old" / f"{node}.newest")

    def offer_a_late_fact(self, depot, state, at=None):
        """The site has confirmed a close that covers this fact, so it must never take it."""
        fact = {"parcel": f"L{now()}", "depot": depot, "at": at or self.run.scanners[depot].closed, "action": "hold"}
        for node in self.fleet.site(depot):
            self.run.call("late offer", node, "POST", "/v1/facts/customs", json.dumps(fact), state=state)

    def await_trouble(self, depot, cause="old_copy"):
        troubles = []

        def reported():
            troubles[:] = self.fleet.call(self.rng.choice(self.fleet.tallies), "GET", "/v1/fleet").json.get("troubles", [])
            return any(trouble["depot"] == depot for trouble in troubles)

        until(reported, PATIENCE_SECONDS, 0.5)
        self.run.record.note("troubles", depot=depot, cause=cause, troubles=troubles, status_exit=self.fleet.client("status").wait())

    def site_emptied(self):
        with self.quiet_site() as (depot, site):
            with self.disks_set_aside(site):
                for node in site:
                    self.fleet.empty_disk(node)
            time.sleep(4)
            self.offer_a_late_fact(depot, "two empty disks")
            self.run.call("empty site's health", self.rng.choice(site), "GET", "/v1/health")
            self.bring_a_disk_back(site)

    def site_old(self):
        with self.quiet_site() as (depot, site):
            with self.disks_set_aside(site):
                for node in site:
                    self.fleet.put_disk_back(node, self.old_disks[node][0])
            self.await_trouble(depot)
            self.offer_a_late_fact(depot, "two old disks")
            self.bring_a_disk_back(site)

    def old_backup(self):
        """The site cannot hear the tally nodes at first."""
        with self.quiet_site() as (depot, site):
            with self.cut(depot):
                with self.disks_set_aside(site):
                    for node in site:
                        self.fleet.empty_disk(node)
                    self.command("restore", site[0], "--from", self.fleet.root / "old" / f"first-{depot}")
                time.sleep(4)
                self.offer_a_late_fact(depot, "an old backup")
            self.await_trouble(depot)
            self.offer_a_late_fact(depot, "an old backup")
            self.bring_a_disk_back(site)

    def site_damaged(self):
        """The site may stop. If it serves, it must have every fact."""
        with self.quiet_site() as (depot, site):
            with self.disks_set_aside(site):
                for node in site:
                    self.flip_a_bit(node)
            serves = until(lambda: self.run.audit(self.rng.choice(site), "scan"), 10, 0.5)
            self.offer_a_late_fact(depot, "two damaged disks")
            if not serves or not until(lambda: self.fleet.call(site[0], "GET", "/v1/health").status == 200, 10):
                self.bring_a_disk_back(site)

    def holiday(self):
        depot = self.rng.choice(self.run.depots[:-1])
        with self.run.scanners[depot].at_work:
            body = {"through": now() + HOLIDAY_MS, "ahead": True}

            def may_switch_off():
                return self.run.call("close", self.rng.choice(self.fleet.site(depot)), "POST", "/v1/close", body, depot=depot, **body).json.get("may_switch_off")

            is_confirmed = until(may_switch_off, PATIENCE_SECONDS)
            self.run.record.note("holiday", depot=depot, is_confirmed=is_confirmed)
            if is_confirmed:
                with self.kill(*self.fleet.site(depot)):
                    time.sleep(3)
                    self.demand_progress("holiday", ["alert", "local"])

    def certificate_revoked(self):
        """A member starts again with the certificate that was revoked."""
        depot = self.rng.choice(self.run.depots[:-1])
        node = self.rng.choice(self.fleet.site(depot))
        file = next((self.fleet.dir / "keys").glob(f"*/{node}.pem"))
        revoked = file.read_bytes()
        time.sleep(1)
        with self.kill(node):
            is_revoked = self.command("certify", "--revoke", node)
            renewed = file.read_bytes()
            file.write_bytes(revoked if is_revoked else renewed)
            time.sleep(3)
        with self.noted("revoked certificate", [node] * is_revoked):
            time.sleep(8)
        file.write_bytes(renewed)

    def write_off(self):
        """One twin has less of the site's log than the other, and the site has acknowledged facts that neither has."""
        depot = self.run.depots[2]
        site, path, reason = self.fleet.site(depot), f"/v1/depots/{depot}/write-off", {"reason": "a fire"}
        self.run.call("early write-off", self.rng.choice(self.fleet.tallies), "POST", path, reason, timeout=20)
        with contextlib.ExitStack() as silence:
            with self.cut(self.rng.choice(self.rng.choice(self.shards())["twins"])):
                time.sleep(1.5)
                silence.enter_context(self.cut(depot))
            time.sleep(2)
            scanner = self.run.scanners[depot]
            with scanner.at_work:
                scanner.dismissed.set()
            del self.run.scanners[depot]
            self.fleet.kill(*site)
            time.sleep(6)
        if self.rng.random() < 0.5:
            self.run.spawn(self.overlap, self.pause(self.rng.choice(self.fleet.tallies)))
        self.run.insist("write-off", self.fleet.tallies, "POST", path, reason, depot=depot)
        self.fleet.start(*site)
        for node in site:
            until(lambda: self.run.call("written-off site", node, "GET", "/v1/facts/scan").status == 410, PATIENCE_SECONDS, 1)
        self.fleet.kill(*site)
        self.fleet.lost.update(site)

    def upgrade(self):
        """As operating.md says: `up` with the new build, and then each node once the last one's health is 200."""
        time.sleep(15)
        self.run.record.note("episode", name="upgrade")
        self.fleet.product = self.run.product
        self.fleet.kill_proxy()  # an older proxy would drop the kinds of message that it does not know
        self.command("up")
        self.fleet.reload()
        self.fleet.set_network()
        nodes, is_well = self.rng.sample(list(self.fleet.nodes), len(self.fleet.nodes)), True
        for node in nodes:
            with self.kill(node):
                pass
            if is_well:  # after one failure the rest are restarted at once, so that the run can go on
                is_well = until(lambda: self.fleet.call(node, "GET", "/v1/health").status == 200, HEALING_SECONDS, 0.3)
                self.run.call("upgraded", node, "GET", "/v1/health")

    def source_killed(self):
        self.overlap(self.run.kafka.source.killed(), *self.elsewhere())

    def broker_killed(self):
        self.overlap(self.run.kafka.broker.killed(), *self.elsewhere())
