# A count by `due` got a total from each version

**Found by** an independent, model-written test of changes on real processes.

**How it showed.** After an edit of what a count by due day counts, a day had two different final rows.

**Cause.** Only groups of a rounded clock were taken for windows. A group by any other field has facts on both sides of every clock, and each version answered for its own.

**Fix.** Such a change is refused, unless both versions compute the aggregate alike, or its groups end at the clock. [No division is right for every history](../a-division-is-proved-pair-by-pair.md), since a scan with a past `due` may come at any time. An edit that leaves the aggregate alone is made, and each group gets one row. A table is not refused if the row shows a name from a fact, or if it only changes a value that the aggregate takes from its rule. Those cases are open.

**Tests.** `RowsOpenAtAChangeTest.aCountByDueDayGetsOneRow`, and the family "counts by a field" of `ChangesAgainstEachAloneTest`. Both failed before the fix.
