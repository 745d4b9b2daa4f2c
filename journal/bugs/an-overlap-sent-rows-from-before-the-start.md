# An overlap sent rows from before the program's start

**Found by** an independent, model-written test of [the overlap](../versions-overlap-unless-a-clock-is-shown-to-divide-them.md), on real processes.

**How it showed.** After an edit that changed which facts count, 546 customers left a depot, against 36 at bd54ba34. Most were from before the program's `start`.

**Cause.** A bridge joins the old version's open rows with the next version's earlier ones, on a shard. The guards of a start ask only that *some* subgoal be later. The open row always is, so the other side was needed whole.

**Fix.** The division of an edit stores the program's start in its `Sequel`. `BridgeRules` gives the next version's rules start guards of their own before it embeds them. Those rules alone would owe no earlier row either.

**Test.** `RowsOpenAtAChangeTest.anOverlapSendsNoRowFromBeforeTheStart`, which failed before the fix.

**Still open.** Rows that were final between the start and the edit leave too, so a program with no start gains nothing. `anOverlapSendsNoRowThatWasFinalBetweenTheStartAndTheEdit` is expected to fail.
A guard at the time of the edit would lose answers: if the old version has the same row open, perhaps at another depot, both texts give it.
A new table gets no such guard, because it must divide a program as it does a question with another start.
