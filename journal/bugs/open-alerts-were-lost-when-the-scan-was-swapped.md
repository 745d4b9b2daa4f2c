# Open alerts were lost when the scan that counts was swapped

**Found by** an independent, model-written test of changes on real processes. The case under `offsite` was its lead, and the date as text came from reading the code.

**How it showed.** A parcel was picked up before a change and arrived after it. Each version alone gave its alert, and the changed program did not, if the scan was swapped by a table, by a negation, in two edits, in a recursion, in a rule that shows an aggregate, or in a stream with `offsite`. A row that showed its date as text was lost in the same way.

**Cause.** The proof that a clock may divide an output looked only at a rule's positive atoms, and each case that the overlap could not handle fell back to that clock.

**Fix.** [The proof and the overlap are new](../a-division-is-proved-pair-by-pair.md). For a date as text, the column is evaluated at doubling distances from the change, to find a stretch that covers its window.

**Tests.** `ChangesAgainstEachAloneTest.andOneThatSwapsTheScansThatCount` failed 14 of its 150 chains before the fix. Five cases of `RowsOpenAtAChangeTest` lost their row. A minimum up to `due + 1ms` held before the fix too, and now has a case.
