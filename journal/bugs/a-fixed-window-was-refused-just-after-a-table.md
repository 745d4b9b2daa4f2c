# A fixed window was refused just after a table

**Found by** a tester of the fix for [a start after a shorter table](w3-a-start-after-a-shorter-table-lost-alerts.md), which caused it.

**How it showed.** `lost(parcel)` waits a fixed 20 s. A table began at 130 s, and the facts through 120 s had expired. With a `start` of 141 s it got 422, although its own look-back was stored.

**Cause.** `Handover` joined the old table's open rows with those that the new table had made final when it began, from facts no earlier than the old look-back. With the same window there is no such row, but the join still read those facts.

**Fix.** `EarlyRows` shows that every derivation from those facts waits beyond the version's beginning. Such an output takes nothing over, and a predecessor with no other output is left out. The join was empty, so no answer changes.

**Test.** `QuestionsAcrossTablesTest.aTableThatChangesNoRowAddsNothingToTheLookBack`.

**Cost.** None.

**What is left.** After two tables within one window, the first can hand over a row that the last had made final between them. That needs the first table's look-back, so the 422 stays until its waits have ended.

**Tried by a tester.** The case that first showed it is accepted on a real fleet. Generated readers with fixed windows, with and without a time in their rows, lost no row against a model or against the build before. The test fails without the fix.
