# A clock cut a window of a report

**Found by** an independent, model-written test of the core on real processes.

**How it showed.** One window got two different final rows, with no warning:

1. after an edit of a sliding window's step, and then one of its filter;
2. after a new table, for a parcel's first scan of the day;
3. after a new table, if the output also had an alert's rule.

**Cause.** Each time a clock divided the output, and no edge.

1. The first edit left the aggregate alone, so the old version kept every window with a fact up to the clock. The second took those windows for no earlier version's.
2. A parcel's minimum runs as a join, so its row seemed to show a fact's clock.
3. One rule that showed a clock hid the windows of all the others.

**Fix.** Versions that share an open window in each series are divided by an edge, if one exists that skips no time. `WindowCut.despiteShownClocks` reads the rules as written, and lets a column show a window in some rules and an alert's time in others. Where such an edge is unbounded, the clock divides as before, and the edge causes no refusal.

We did not make the second edit leave the spanning windows to the old versions: [an open window would keep a replaced table](an-open-window-kept-a-replaced-table.md).

**Not covered**, by our reading of the code: an alert that shows its time in another column than the window's, takes it from a changed table, or waits for a field such as `due`. The clock still divides such an output, as it does [a count by `due`](a-count-by-due-got-two-totals.md).

**Tests.** In `RowsOpenAtAChangeTest`: `aSlidingWindowGetsOneTotalAfterEditsOfItsStepAndItsFilter`, `aParcelHasOneFirstScanOfTheDayOnWhichATableComes` and `aWindowBesideAnAlertGetsOneTotal`.
