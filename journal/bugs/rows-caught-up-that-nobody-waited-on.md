# Rows caught up that nobody was waiting on, and one that was owed did not

**Found by** the simulator and the checker of changes, on new seeds.

| seed or test | cause | fix |
| --- | --- | --- |
| chain 5301786, a lost row | A row showed the times of two scans. The old rules would not have joined those, and that passed for having finished with them, although they still waited on the first | Two times count as finished only if the old rules would join them, or have finished with each |
| `FinishedRowsTest`, a row from before the start | One rule still waited on a scan, so the rows of all rules on that scan caught up | Near the start, a way's row stays out if the same old way took that scan and had finished with it (`RowsBeforeTheStart`) |
| chain 10 of `anyProgram`, after that fix | Its test used up the budget, so the catch-up was wide. A wide one gave the rows of every output, also of those that the change had left alone | It gives only those of outputs that may have had a row open |
| chain 8100081 | A row on a tick caught up within the old look-back, if no old rule had a tick. The manual had been reworded to allow that | Such a row goes by the time that it shows. The sentence is gone, and so is the checker's leave |
| seed 1039 | `count >= 0` was taken for a wait with no end | A threshold that holds with no member waits for nothing |
| seed 55084 | None in the product. The old version was waiting on the scan, through a relation that a threshold counts, and the oracle did not write that relation out | It does now |
| seed 1530876, a needless 422 | The fleet chose a time by the windows of one version, and that time fell into the next | It goes by both |
| seed 10000539 | The reply called written-off facts expired | It names the site |

**The first guess** for the lost row was to let a row pass if any of its times is still awaited. That would have given the history of every join of two scans again after a wider filter.

**The checkers.** `mayBeASecondTotal` let one earlier total excuse any row within twelve hours, or with one fact in common, wherever a text had `start_of`. It now excuses only the nearest row, and not for hours or minutes. `Comparison` demanded one `version` at all nodes for streamed rows too, which the guarantees [cannot promise](m15-an-answer-changed-its-version.md). It now lets such rows differ (seeds 7410004 and 1530246). It is looser than the guarantees in two ways. It also passes a row whose wait for every depot ends before the change, which the logs do not hold back either, and the known issues say so. And it takes that wait, and whether the row caught up, from the product's own answer.

The checker of refusals excused every refusal of a text that reads all history, and of a suspended one. It now tries the remedy. If `handover=false` would pass, an old wait must be open on an expired fact. That also ends its false alarm for a wait on a tick. One excuse that follows the product stays: a suspended version lists no waits. So does the leave for a wide catch-up, whose look-back is that of all outputs together. The oracle now takes a target's variable for a witness, as in `max u % 7` with `u` in the head.

**Tests.** Five in `FinishedRowsTest`, and `ChangesAgainstEachAloneTest.aRowOfTwoTimes…`. Two mutants.

**Cost.** A row with two times has twice the rules in a catch-up. It was not timed.

**What is left.** The tests go by bounds, so they let some true rows pass that no version waited on: chains 5300345, 5300184 and 5300009. The first is marked as a known bug in `FinishedRowsTest`. In the last, a punctual fact counts as coming at the end of its lateness, and so as after the start.
