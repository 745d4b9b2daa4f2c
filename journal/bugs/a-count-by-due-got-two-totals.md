# A count by `due` got a total from each version

**Found by** an independent, model-written test of changes on real processes.

**How it showed.** After an edit of what a count by due day counts, a day had two different final rows.

**Cause.** Only groups of a rounded clock were taken for windows. A group by any other field has facts on both sides of every clock, and each version answered for its own.

**Fix.** Such a change is refused, unless both versions compute the aggregate alike, or its groups end at the clock. [No division is right for every history](../a-division-is-proved-pair-by-pair.md), since a scan with a past `due` may come at any time. An edit that leaves the aggregate alone is made, and each group gets one row.

At first a table passed if the row showed any name from a fact, or if it only changed a value that the aggregate takes from its rule. Now it is refused if the row is a report by a field (`RowShape.reportsByAField`), and such a value is evaluated under both tables: only one that changes for some key counts. So that reader's table takes `--no-handover`.

**Still open.** A count by route and bare `due` has the shape of a count for each parcel, which must bar no table. Both are warned of, and get two totals if they have facts on both sides. `RowsOpenAtAChangeTest.andGetsOneTotal` is expected to fail. The new version could pass over each group with an earlier fact, but that takes a new kind of guard in stored plans, which we did not build.

**Tests.** `RowsOpenAtAChangeTest.aCountByDueDayGetsOneRow`, and the family "counts by a field" of `ChangesAgainstEachAloneTest`. Both failed before the fix. `aTableThatWouldGiveADueDayTwoTotalsIsRefused` has the tables.
