"""Episodes in which nodes are stopped with SIGTERM, as operating.md says. The fleet has spares and a wall clock."""
import contextlib
import json
import os
import signal
import subprocess

from faults import HEALING_SECONDS
from file_faults import FileFaults
from fleet import has_ended, now, until
from machine_faults import PATIENCE_SECONDS


class PlannedStops(FileFaults):
    @contextlib.contextmanager
    def terminate(self, *nodes):
        with self.noted("stopping", nodes):
            self.fleet.ended.update(nodes)
            begun, pids = now(), [self.fleet.signal(node, signal.SIGTERM) for node in nodes]
            until(lambda: all(has_ended(pid) for pid in pids if pid), PATIENCE_SECONDS, 0.02)
            self.run.record.note("terminated", nodes=nodes, begun=begun, load=os.getloadavg()[0])
        with self.kill(*nodes):
            yield

    def member_stopped(self):
        depot = self.rng.choice(self.serving_depots())
        with self.terminate(self.rng.choice(self.pair(depot))):
            self.demand_acks("planned stop", [depot])
            self.demand_progress("planned stop", ["alert"])

    def hand_over_interrupted(self):
        """The partner, the spare or a voter of the catalog fails while a member hands over."""
        depot = self.rng.choice(self.serving_depots())
        member = self.rng.choice(self.pair(depot))
        other = self.rng.choice([node for node in self.fleet.site(depot) if node != member] + [self.rng.choice(self.fleet.tallies)])
        self.overlap(self.terminate(member), self.rng.choice((self.kill, self.pause, self.cut, self.terminate))(other))

    def site_stopped(self):
        self.overlap(self.terminate(*self.fleet.site(self.rng.choice(self.serving_depots()))))

    def restarted_in_waves(self):
        nodes = self.fleet.running()
        words = [self.fleet.product / "bin/tallymark", "waves", "--json", "--cluster", self.fleet.dir]
        waves = json.loads(subprocess.run(words, capture_output=True, check=True, timeout=self.fleet.command_seconds).stdout)["waves"]
        self.run.record.note("waves", waves=waves, nodes=nodes)
        for wave in waves:
            # A depot may have joined since, and be listed before its nodes run.
            with self.terminate(*(node for node in wave if node in nodes)):
                self.demand_acks("planned stop", self.serving_depots())
                self.demand_progress("planned stop", ["alert"])
            if not until(lambda: not self.fleet.unwell(whole=True), HEALING_SECONDS, 0.3):
                self.run.record.note("stuck", what=f"the fleet did not recover from a restart of {wave}: {self.fleet.unwell(whole=True)}")
                return
