# W1: a withheld derivation hid a later one

**Found by** the review of 08e68a77.

**How it showed.** With a `start` or a replacement, nodes had different answers for good, or every tally node halted on "no answer comes after the progress that covers it". No fault was needed.

**Cause.** An engine keeps the stamp of a row's first derivation, in every relation. The twin dropped answers that were stamped up to the start, after the engine had recorded them.
So a row with derivations on both sides of the start was given or not by the order of messages. The answer log excused some of the resulting late answers, and looked at no more than 2,048 a second.

**Fix.** A run now gives exactly the rows that have a derivation stamped after its start, and those that follow from no fact.

- Where a row fixes its stamp (`ExactStamps`), as in `missing`, the twin drops the earlier rows, now also those that waited for a close.
- For any other output, `StartGuards` writes the start into the rules. Each such relation gets a later part, with one rule for each subgoal that can be the later one. The set of rows is then the model of a Datalog program, so no order can show.
- We did not give all rows of such outputs. A new version would then answer for the time of its predecessor, with the wrong table, and `reached` would deliver all of history.
- Every excuse is gone: from `ProgramRun`, `Clerk`, `checks/judge.py` and the simulator's `VersionModels`. Every answer below `progress` is looked up.
- If one is new, the node suspends that program and says why. `Watchdog.sawDefect` makes that a broken invariant in every simulated fleet.

**Tests.** `AnswersBeforeStartTest` scripts the orders and the suspension. `SplitByTimeTest` runs random programs in two orders and layouts, and in two runs that meet.

**Cost.**

- A guarded program has the start in its rules, so it shares less with its like. Where it needs both a relation and its later part, as `route_in_trouble` and `reached` do, it sends and keeps up to twice as much. A filter on single facts needs no guard.
- The guards count towards the limits on planning, so a program near those limits can be refused with a `start`.
- Answers that were final at `start` no longer come at all. Some used to.
- A twin that catches up costs each node a look-up for each old answer.
- A plan that an earlier build stored has no guards. It is [made again](w1-old-plans-kept-their-faults.md) after the upgrade. Plans may now name the functor `WAIT_TIME`, which an earlier build cannot read. [Usual programs do not.](a-guard-halted-old-depots.md)

## Attempts to break it

- **A start made the analyzer refuse a good program,** one of 6,000 random ones. A guard copies the body of a threshold with new variables. `ColumnRanges` knows a nested aggregate by its place in the source, and took the copy to mean that the old variables can have any value.
  A bound that holds only without overflow was then lost. It now goes by the copies that name the variable. `LookBackTest` has the case.
- 1,650 cases of other shapes (states, closures, calendars, percentiles, searches for a minimum and variable waits) gave the same rows in two orders, and in two runs that meet.
