"""Episodes in which programs and questions start among tables that shorten a wait."""
import contextlib

import clients
import model
import traffic
from fleet import until
from roster_faults import RosterFaults

SHAPE = model.SHAPES["wait_from_a_table"]


class Starts(RosterFaults):
    @contextlib.contextmanager
    def scanners_waiting(self):
        """No close passes the time that it gives, however slowly a loaded fleet makes its changes."""
        with contextlib.ExitStack() as waiting:
            for scanner in self.run.scanners.values():
                waiting.enter_context(scanner.at_work)
            yield traffic.near_grid(self.rng, self.run.clock() + 2500)

    def put_waits(self, *tables):
        """Each is a time and a wait. The rules wait 8 ms for each cent."""
        for start, wait in tables:
            serial, _ = self.run.staff.tables_put.get("tariff", (0, 0))
            rows = [(route, wait // 8 if route in traffic.ROUTES else cents) for route, cents in traffic.table(self.rng, "tariff", self.run.depots, serial + 1)]
            self.run.staff.send_table(self.rng, "tariff", rows, start)

    def fault_until(self, time):
        self.rng.choice((self.tally_killed, self.tally_cut, self.tally_old, self.tallies_killed))()
        until(lambda: self.run.clock() > time, 30)

    def start_after_tables(self):
        """The last table takes over from two whose waits are still open."""
        run = self.run
        with self.scanners_waiting() as first:
            self.put_waits((first, 7000), (first + 7000, 2000), (first + 9000, 480))
        self.fault_until(first + 14000)
        for start in (first + 8000, first + 10000):
            run.staff.deploy_lasting(f"after{start}", SHAPE.name, self.rng.choice(SHAPE.choices), start=start)
            until(lambda: clients.put_question(run, self.rng.choice(self.fleet.tallies), SHAPE, self.rng.choice(SHAPE.choices), {"start": start, "through": first + 14000}, 10), 30, 1)

    def replaced_at_its_start(self):
        """The replacement takes nothing over, and the next table must still catch up on its rows."""
        run, text = self.run, model.edit(SHAPE.name, "out", next(self.run.staff.serials))
        with self.scanners_waiting() as first:
            start = first + 2000
            name = f"replaced{start}"
            self.put_waits((first, 7000), (start + 4000, 480))
            run.staff.deploy_lasting(name, SHAPE.name, "arrive", start=start)
            run.insist("replace", self.fleet.tallies, "PUT", f"/v1/programs/{name}?replace=true&start={start}&handover=false", text,
                       program=name, source=text, start=start, gives_up=True)
        self.fault_until(start + 4000)
