# A bounded `min` waited for its whole bound

**Found by.** Independent, model-written tests of the planner, of the promises and of the known issues.

**How it showed.** A next scan on day 3 was given on day 30 if the bound was `u <= due`, the parcel was a constant, the key was a route, the target was a `bucket`, or another rule took a minimum for each `tick`.

**Cause.** `BoundedMinima` rewrote only a narrow shape, for fear of the cost. And one refused rewrite undid all the others.

**Fix.** It takes any minimum about one subject, and any whose window looks ahead from a fact's own clock. If the program is then refused, it adds the minima one at a time. The needs are still derived from the rewritten rules, so no new proof is involved.

Earlier stamps would make a resumed run lose the rows that its stored plan was still holding. The one flag of format 7 cannot say that some minima were early and others not. So a plan has a second, `moreEarlyMinima`, and a program without it keeps its waits in all its later runs.

**Tests.** Six more rules in `BoundedMinTest`, `NeedlessWaitsTest.soDoesOneOverAWholeRoute`, `PlanConventionsTest.norOneThatWaitedBesideAnotherThatDidNot`, and a mutant.

**Cost.** We had expected the rewrite to turn a route's linear fold into a quadratic search. But a window that differs from row to row was quadratic already. For the next scan after each of one route's 2,000, a simulated fleet took 26.1 million steps in place of 10.0 million. One engine took four to five times the steps for 2,000 scans of one parcel, with about the same state.

**Left.** These still wait for their bound:

- A route's or a depot's first scan of a fixed period. Each depot sends one minimum, and the rewrite would send every scan's time. `soDoesARoutesFirstScanOfADay` shows it.
- The minimum of a rule that must wait for its tick, and one in a recursive rule.
- A computed target under a computed bound. We first rewrote that too, and a small program of `LookBackTest` passed the compiler's budget.

**This fix was undone, and the bug is open.** An independent, model-written test found that it loses the open rows of a minimum up to `due` at a new table, since the join that it makes has no constant span. It also got a route's next scan suspended, at 204 MiB for 23,760 scans. Both are worse than a wait. The code is in commit 91203c375.
