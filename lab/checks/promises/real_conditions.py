"""Lines of 20 to 40 ms, a thin one in fifty, a slow machine in twenty, and a node that is paused for 2 s each minute."""
from __future__ import annotations

import math
import threading
import time
from typing import TYPE_CHECKING

from faults import HEALING_SECONDS
from fleet import until
from machines import Machines

if TYPE_CHECKING:
    from scenario import Run


class RealConditions:
    def __init__(self, run: Run) -> None:
        self.run, self.fleet, self.rng = run, run.fleet, run.random("conditions")

    def open(self) -> None:
        fleet, rng, depots = self.fleet, self.rng, self.run.depots[:-1]
        fleet.lines = {depot: {"delay_ms": rng.randint(20, 40)} for depot in depots}
        for depot in rng.sample(depots[1:], math.ceil(len(depots) / 50)):
            fleet.lines[depot]["kbit_s"] = 2000
        slow = {rng.choice(fleet.site(depot)): rng.randint(50, 200) for depot in rng.sample(depots, math.ceil(3 * len(depots) / 20))}
        fleet.kill(*slow)
        fleet.machines = Machines(self.run.root)
        fleet.start(*slow)
        for node, milliseconds in slow.items():
            fleet.machines.set(node, "sync_delay_ms", milliseconds)
        fleet.is_tapped = False
        fleet.set_network()
        if not until(lambda: not fleet.unwell(False), HEALING_SECONDS, 0.3):
            raise RuntimeError(f"the slow machines did not start again: {fleet.unwell(False)}")
        self.run.record.note("real conditions", lines=fleet.lines, slow=slow)

    def begin(self) -> list[threading.Thread]:
        return [self.run.spawn(self.pause_nodes), self.run.spawn(self.tap)]

    def tap(self) -> None:
        """Only a tenth of the time, since all of a hundred depots' traffic would be some 20 GB of text."""
        while not self.run.winding_down.wait(3 if self.fleet.is_tapped else 27):
            self.fleet.is_tapped = not self.fleet.is_tapped
            self.fleet.set_network()

    def pause_nodes(self) -> None:
        while not self.run.winding_down.wait(58):
            with self.run.faults.pause(self.rng.choice(self.fleet.running()), keeps_disk=False):
                time.sleep(2)
