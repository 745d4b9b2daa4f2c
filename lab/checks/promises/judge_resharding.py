"""Judges the calls of `resharding.py`. The other judges check that answers, cursors, seals and versions go on through it."""
from history import UNKNOWN
from judge import Judge
from model import SHAPES


class ReshardingJudge(Judge):
    def reads_expired_history(self, name: str, moment: int) -> bool:
        program = self.history.programs.get(name)
        if not program or SHAPES[program.shape].look_back is not None:
            return False
        return any(self.may_expire(fact.depot, fact.at, moment) for fact in sorted(self.history.stored["scan"], key=lambda fact: fact.at)[:1])

    def run(self) -> None:
        states, last = [call for call in self.of["resharding"] if call["status"] == 200], self.of["resharded"][0]
        calls = [call for call in self.of["reshard"] if call["status"] not in UNKNOWN]
        for call in calls:
            where = (self.at(call), call["node"], call["asked"], call["status"], call["reply"])
            named = call["reply"].get("programs", []) if call["status"] == 409 else []
            is_moot = call["status"] == 412 or call["status"] == 409 and not call["asked"] and not named
            could_not_end = named and all(self.reads_expired_history(name, call["t"]) for name in named)
            self.expect(call["status"] in (200, 202) or is_moot or could_not_end, "F5 G7", "a resharding or its cancelling was refused", *where)
            if call["status"] in (200, 202):
                before = [state["reply"] for state in states if state["t"] <= call["sent"]][-1]
                allowed = {call["asked"]} if call["asked"] else {before["from"]} if call["status"] == 202 else {before["from"], before["shards"]}
                until = min((other["sent"] for other in self.of["reshard"] if other["sent"] >= call["t"] and other is not call), default=last["t"])
                shown = {call["reply"]["shards"]} | {state["reply"]["shards"] for state in states if call["t"] <= state["sent"] and state["t"] <= until}
                self.expect(len(shown) == 1 and shown <= allowed, "P1 P2 G7",
                            "the fleet is not going to the number of shards that was confirmed", *where, shown)
        for state in states:
            for run in (run for run in state["reply"]["left"] if run["step"] == "blocked"):
                has_no_quota = " 0 steps" in run.get("detail", "") or "cap" in run.get("detail", "")
                was_stopped = has_no_quota and any(call["program"] == run["program"] and call["sent"] < state["t"] for call in self.of["suspend"])
                self.expect(self.reads_expired_history(run["program"], state["t"]) or was_stopped, "G7",
                            "a program cannot move although its look-back is stored", self.at(state), run)
        if self.expect(last["state"]["from"] is None, "H3 G7", "a resharding did not end", self.at(last), last["state"]):
            self.expect(last["listed"] == last["state"]["shards"] and last["again"] == 0, "G7",
                        "after a resharding the fleet lists other shards, or the command fails when it is run again", last)
        self.expect(any(call["status"] in (200, 202, 412) for call in calls), "harness", "no resharding was begun")
