"""An operator who changes the number of shards, up and down, as faults begin, and sometimes turns back."""
from __future__ import annotations

import threading
import time
from typing import TYPE_CHECKING, Any, Optional

from faults import HEALING_SECONDS
from fleet import until

if TYPE_CHECKING:
    from scenario import Run


class Resharding:
    def __init__(self, run: Run) -> None:
        self.run, self.fleet, self.rng = run, run.fleet, run.random("resharding")

    def begin(self) -> list[threading.Thread]:
        self.run.unfinished.add("resharding")
        return [self.run.spawn(self.work)]

    def state(self) -> dict[str, Any]:
        return self.run.insist("resharding", self.fleet.tallies, "GET", "/v1/resharding").json

    def change(self, method: str, body: Optional[dict[str, int]]) -> int:
        """With the tag, a try that a paused node takes up later undoes nothing."""
        tag = self.run.insist("resharding", self.fleet.tallies, "GET", "/v1/resharding").header("ETag")
        return self.run.insist("reshard", self.fleet.tallies, method, "/v1/resharding", body, condition={"If-Match": tag}, asked=body and body["shards"]).status

    def has_ended(self) -> bool:
        """If all that is left cannot move, as a reader of all history cannot once facts have expired, the operator turns around."""
        state = self.state()
        if self.run.scenario.retain_ms and state["left"] and all(run["step"] == "blocked" for run in state["left"]):
            self.change("PUT", {"shards": state["from"]})
        return state["from"] is None

    def work(self) -> None:
        """The first one is not cancelled at random, and the faults go on until it has ended."""
        run, rng = self.run, self.rng
        while run.share_done() < 0.15 and run.staff.pause(rng, 0.2, 0.5):
            pass
        while run.staff.pause(rng, 2, 6):
            run.fault_begins.wait(10)
            had, is_first = self.state()["shards"], "resharding" in run.unfinished
            self.change("PUT", {"shards": rng.choice([shards for shards in ((3, 4) if is_first else (1, 2, 3, 4, 5)) if shards != had])})
            if not is_first and rng.random() < 0.4 and run.staff.pause(rng, 0.5, 5):
                self.change("DELETE", None)
            while not self.has_ended() and not run.winding_down.wait(1):
                pass
            if is_first:
                time.sleep(0 if run.winding_down.is_set() else 10)
                run.unfinished.discard("resharding")

    def settle(self) -> None:
        """Before the programs are read anew, so that the new shards have had the last word."""
        until(self.has_ended, HEALING_SECONDS * self.run.slowness, 1)
        state = self.state()
        again = self.fleet.command("reshard", state["shards"]).returncode if state["from"] is None else None
        self.run.record.note("resharded", state=state, again=again, listed=len(self.run.faults.shards()))
