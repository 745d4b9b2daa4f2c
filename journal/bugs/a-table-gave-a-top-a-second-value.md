# A table gave a top a second value

**Found by** an independent, model-written test of changes, on real processes.

**How it showed.** A pickup's window of 3 hours had had its `top(1)`. A table gave its depot 20 hours, and the pickup got a second value, with no warning. `max` and `sum` kept their first.

**Cause.** Where a report has no key and no guard, a table that moves its windows is refused, but only if some column is a total. A top's winners are plain values of facts, and count as totals only once a key is proved. So it passed for a program with no total.

**Fix.** A way with a top or a bottom counts as having totals there, and the table gets that 422.

**A wrong guess.** The finder and we first blamed the comparison of windows, which leaves the depot out if the group does. We added the depot, and nothing changed.

**Test.** `TablesThatMoveTotalsTest.aTableThatWouldGiveATop…`, with a mutant.

**Cost.** Such a table is refused, where a guard would let it pass. An independent, model-written attack showed that one which only shortens the window is now refused too, needlessly. We kept the fix, since a second value is worse, and list that in the known issues (`butNotOneThatOnlyShortensItsWindow`).

## Still open: an edit of a filter
The same test showed that an edit during the late shift gives the finished early shift a second total, if the row shows a weekday. The catch-up goes by the facts that the old version still waits on, and both shifts wait on the day's scans. To refuse every edit of a report with no key would refuse ordinary work, and nothing yet proves that a fact has only one window. No fix was built. `soDoesAFinishedShift…` is its known bug.
