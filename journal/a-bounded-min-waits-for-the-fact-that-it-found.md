# A bounded `min` still waits for its bound: the rewrite was withdrawn

**The problem.** `found(p, m) :- missing(p, t), m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 30d }` gave a parcel that turned up on day 3 only on day 30.
Without the bound it came at once, since `EarliestByNegation` was tried only on programs that were otherwise refused. So the manual's advice to bound a `min` made its answers late. A model-run trial found that.

**The attempt,** kept as [a patch](alternatives/bounded-min-by-negation.patch), is the same rewrite, for each minimum whose wait it shortens: a member `m`, and no member before it. Its need is the lesser of `m - 1` and the bound.
Deciding the aggregate early in the engine was the other option. But the rules above it, its look-back and its guards all go by the analysis, and would still have waited for the bound.

The rewrite is not free everywhere, so `BoundedMinima` tells these shapes apart:

| shape | what it gets | why |
| --- | --- | --- |
| the next event after a row, or a parcel's first | the rewrite | the aggregate also read each row's whole window |
| a depot's first scan of a day | a rule of its own, and then the rewrite | in place, it would pair each scan of the day with every other |
| a route's first scan of a day | nothing | each depot sends one minimum. With the rewrite every scan's time would leave it (I1) |
| the least `bucket` of a time | nothing | every member of that bucket would be a candidate. We had not foreseen it: one such program of `LookBackTest` no longer fitted its budget |

**Planning costs more.** A carrier's full alert, with late scans, voids, containers and `found`, took 7% of a draft's budget against 6%, and with a start 280% against 226%, where 300% are allowed. Three smaller programs stayed under 3%.
So a program that cannot be planned with the rewrite is deployed without it. Its description shows the longer wait.

**Deployed programs keep their wait.** A resumed run with earlier stamps would take a row for given that the old run was still holding.
A flag in the plan would have told the two kinds apart, but the plan already does: an old one still has the aggregate. `ProgramWaits` reads that, and in doubt takes the longer wait.

## Why it was withdrawn

The full tests found two faults that the tests of the change itself had not.

- Five seeds, 295 and 10000025 among them, suspended a program after every tally disk was lost. The catalog then has only a plan's digest, so `ProgramWaits` was in doubt, took the longer wait, and made another plan. The patch mends that by comparing digests, and the drills then passed.
- `RandomProgramsTest.withExtremeValuesAndAggregatesInAnyArgument` had not ended after over ten minutes, and was still in the analyzer's bounds. Without the rewrite its whole class took under four, on an overloaded machine. The same test had timed out earlier, and we had wrongly blamed the load.

A fleet's budget would bound that work, but the test plans without one, and we had not found the cause. Find which program grows, and why, before trying again.
