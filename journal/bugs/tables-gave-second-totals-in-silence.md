# Tables gave second totals in silence

**Found by** the author of [the guard](../a-run-derives-the-totals-that-came-before-it.md), who listed four cases as known issues, and by a model-written review, which had two leads. Ten new shapes of report in the checker of changes then showed more. Nine of them failed, in 55 of 135 chains. The tenth had a slip in its text.

**The common cause.** Wherever the guard could not be had, the table passed without it. "Cannot tell" was taken for "no second total".

**The fix** is one check of the finished plan. `Forerunners.atRisk` asks the two tables whether some group loses a window that may have ended, and gains another. If a run of the new version has no guard for such an output, the table gets 422 with the cause. That covers a proof that fails, a guard that cannot be planned or would put rows off, and facts that are gone. So that ordinary tables still pass, the guard now covers these too:

| shape | why it had none | now |
| --- | --- | --- |
| A day's first scan | A minimum is final before its bound | The guard takes the wait that the analyzer gives that minimum |
| A window that only a table dates | The next table may mean a new window | It is known by its start, as sliding windows are |
| A depot's region picks its length from another table | The changed table fed no wait by itself | The lookups that lead to the wait count as one |
| A table with a further column | The unused column was part of the group | Only what the rule uses is |
| A count of derived rows in a shifted window | The guard's wait had no bound, so it was dropped | Derived rows are bounded as facts are |
| A total that a later scan weighs | The weight was no part of the group | All that a total is computed from is |
| The same under a lateness | A punctual scan counted as coming at the end of its lateness, so a total that had been given was hidden | The guard goes by when each fact came |
| A total on each later scan | The catch-up gave it again, as another wait was still open | A catch-up leaves out every group that the old version had finished |

The review's other lead, that the guard's bounds could lose a total, did not hold up: they follow from the old row's own waits.

**Not chosen.** Pairing a group's several windows by their rank loses one when a table adds or drops a window. Suspending the reader would keep one analyst from barring a table, but costs that reader all its rows until somebody acts.

**Tests.** `ChangesOfReportsTest.howeverItComesByItsWindow`, and four in `TablesThatMoveTotalsTest`. Two mutants.

**Cost.** Each table analyzes each reader with an aggregate once more. A report by local day with no key asks for about 150 hours of facts, where it asked for 49. We first asked for 75, and an independent test had a table refused under that retention. The guarded catch-up reads 125. A table that only drops finished rows no longer makes a guard. None of this was timed.

**What was left,** and mended later: [totals that a range joins](a-key-held-a-total.md), and [the fifth table in one window](guards-ran-out-after-four-tables.md).
The guard of a parcel's minimum under a lateness took over a minute to plan in the checker, which has no budget. A fleet would give up and refuse.
