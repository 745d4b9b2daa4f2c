# N44: no depot could join after the last was written off

**Found by** a model-written check of the runbook, whose steps for a lost site end with adding its successor.

**How it showed.** In a fleet with one open depot, `depot add` after the write-off was refused for good.

**Cause.** The write-off closed the site for ever, so every program's progress went through all time, and any new fact could have refuted a final answer. No depot was left to carry the news either.

**Fix.** That site now counts as silent until a successor has joined, above every close that any tally node has heard. [The decision](../a-join-needs-a-quorum-of-sponsors.md#a-successor-to-the-last-depot) has the reasons.

**What stays.** A last depot that closes for ever ends the fleet, as its operator asked. So does one that is lost together with all tally disks, since nothing then says how far it had closed.

**Tests.** `SuccessorTest` and six mutants. It replaces the known-bug test of `LimitsThatStayTest`.
