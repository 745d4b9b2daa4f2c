# A bounded `min` waited for its whole bound

**Found by.** Independent, model-written tests of the planner, of the promises and of the known issues.

**How it showed.** A next scan on day 3 was given on day 30 if the bound was `u <= due`, the parcel was a constant, the key was a route, the target was a `bucket`, or another rule took a minimum for each `tick`.

**Cause.** `BoundedMinima` rewrote only a narrow shape, for fear of the cost. And one refused rewrite undid all the others.

**A first fix was undone** (91203c375). An independent, model-written test found two faults in it. A route's next scan was suspended, at 204 MiB for 23,760 scans, since the rewrite pairs each row with each member. And a new table lost the open rows of a minimum up to `due`, since the join that the rewrite makes has no constant span.

**Fix.** The rewrite takes more minima about one parcel. A named parcel counts only if the rule's own rows are that parcel's too. A window that ends at its row's clock is left alone, since it is final with the row. If the program is then refused, the minima are added one at a time.

**Why no answer comes early.** The needs are derived from the rewritten rules, as for any negation, so no new proof is involved.

**Why no row is lost.** Earlier stamps would make a resumed run lose the rows that its stored plan was still holding. The one flag of formats 7 and 8 cannot say that some minima were early and others not. So a plan has a second, `moreEarlyMinima`, and a program without it keeps its waits in all its later runs.
A further minimum is rewritten only if constants bound the time between its row and its members, so a change divides that join like any bounded one.

**Tests.** Five more rules in `BoundedMinTest`, and three that must not be paired; `PlanConventionsTest.norOneThatWaitedBesideAnotherThatDidNot`, and a mutant.
Two assertions of `BoundedMinTest` read a flag that its plans never had. They now read the analysis, each beside a case that has the flag. One then failed: its `max` was a threshold that streams, so the rewrite was right, and the case now has one that waits.

## The next scan of a route or a depot

**Fix.** The engine [no longer forms the pairs](n35-sound-programs-were-suspended.md#pairs-of-rows), so the rewrite now takes the plain "next scan" of any key (`NextOfAKey`), with a constant span as above.
That is a fourth way in `MinWaits`. It is stored as the one pair of the two flags that no plan had, so the formats stay. An earlier build runs such a plan, and plans its next run with longer waits. Deployed programs keep their waits.

Members that come latest first are each, for a moment, the next of every earlier row. So such a join reads no arrangement by a route, whose rows would cancel nothing (`FirstMembers`), and the engine does not keep its cancelled candidates.

**What failed first.** Each new scan walked over all pending candidates of its route, to find those that it cancels. On real processes, six such programs took 182 s for 24,000 scans. That walk now ends at the witness before it, and they took 6 s. Both runs were on a busy machine.

**Tests.** `NeedlessWaitsTest.soDoesOneOverAWholeRoute`, `PlanConventionsTest.norOneOfARoute` with a mutant, `SoundProgramsTest`, `BoundedMinTest` and `BusyKeysTest`.

**Cost.** Members that come latest first still take work for each pair, and more than the fold took.

## Up to `due`

**Why it had waited.** Twice we rewrote it, and twice a real fleet lost its open rows at a new table. Versions then divided the facts between them, and the rewrite's join of an old row with a new member fell to neither.
[A change now stops the old version](../a-change-stops-the-old-version.md), and the new one reads back as far as its rows need. So that reason is gone.

**Fix.** The rewrite no longer asks for a constant span, for one parcel or for the plain next scan of any key. That is a fifth way in `MinWaits`, with a third flag in the plan and beside its digest.
The new minima are added after the earlier ways have made their choice, together or else one at a time. So a stored plan is made again as it was, and a program that had such a minimum keeps its wait in all later runs.

**Tests.** `MinimaUpToDeadlinesTest` takes each row's need from the row itself, and holds chains of edits and tables against the naive evaluator, also while facts expire. Its first case and `NeedlessWaitsTest.soDoesOneUpToADeadlineOfItsRow` failed before the fix.
`PlanConventionsTest` has a resume with a mutant, and a table with restarts, under each of the five ways. `BoundedMinTest` shows that 4,000 scans of one key form no pairs.
Its case that no such join is made now holds for the fourth way, and demands the join of the fifth.

The simulator's generators have no such minimum. So we once gave them eight, in most of their windowed rules, and 300 seeds passed, with 2,339 crashes, 730 replacements and 80 tables. That patch is not kept, since it would change every seed.
On real processes, a program of eae64049a kept its wait through the upgrade and two tables, and lost no row. The same text, added after the upgrade, gave each row at the first close after its scan.

**Cost.** We did not measure it. The rules are those of a minimum up to `t + 30d`, whose backfill costs [two to three times as much](../a-bounded-min-waits-for-the-fact-that-it-found.md#cost) as the fold.

## What is left

These still wait for their bound:

- A route's or a depot's first scan of a day (`NeedlessWaitsTest`). Each depot can fold that one and send a row a day. As a join, the time of every scan would leave.
- A minimum by route or depot with further ties to its row, beside another point, or under a lateness. Its pairs would be formed.
- The minimum of a rule that must wait for its tick, and one in a recursive rule.
- A computed target under a computed bound. We first rewrote that too, and a small program of `LookBackTest` passed the compiler's budget.
