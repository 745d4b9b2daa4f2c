# An overlap sent the new rules' past rows off site

**Found by** an independent, model-written test that read the wire.

**How it showed.** After an edit of which scan counts, the new rules' rows since the program's start left the depots, also under `local_work=depots`. Most never became answers.

**Cause.** The old run gave an open row only if it met the same row among those that the new rules had derived before. They met on the shards.

**Fix.** Rows that show no window [are no longer compared](../a-division-is-proved-pair-by-pair.md). The old version gives all that it has open.

**Test.** `RowsOpenAtAChangeTest.anOverlapSendsNoRowThatWasFinalBetweenTheStartAndTheEdit` was a known bug.

**What still leaves.** If a row shows its window, both versions' rows of the window that spans the change are compared. So are the rows on facts, when a table leaves a listed deadline to such a rule. Without that, replaced rules would answer for facts after the change, or for a cancelled order.
