"""Episodes at the office."""
import time

from planned_stops import PlannedStops


class OfficeFaults(PlannedStops):
    def office_member_lost(self) -> None:
        member = self.rng.choice(self.fleet.site("office"))
        self.overlap(self.rng.choice((self.kill, self.pause, self.empty, self.old))(member), *self.elsewhere())

    def office_killed(self) -> None:
        self.overlap(self.kill(*self.fleet.site("office")), self.rng.choice((self.kill, self.empty))(self.rng.choice(self.fleet.tallies)))

    def office_silent(self) -> None:
        """Only the readers of references wait for it, and a depot discloses in its place."""
        with self.cut("office"):
            time.sleep(3)
            self.demand_progress("silent office", ["alert", "local"])
