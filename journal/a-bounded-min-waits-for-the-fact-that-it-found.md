# A bounded `min` waits for the fact that it found

**The problem.** `found(p, m) :- missing(p, t), m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 30d }` gave a parcel that turned up on day 3 only on day 30.
Without the bound it came at once, since `EarliestByNegation` was tried only on programs that were otherwise refused. So the manual's advice to bound a `min` made its answers late. A model-run trial found that.

**The fix** is the same rewrite, for each minimum whose wait it shortens: a member `m`, and no member before it. Its need is the lesser of `m - 1` and the bound.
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
