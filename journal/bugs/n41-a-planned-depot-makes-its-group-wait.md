# A depot that has not joined makes its group wait for all

**Found by** an independent, model-written check of the promises. A model-written review of the fix found that it could give a wrong answer.

**How it showed.** `region` listed a planned depot in the north. The north's answers then waited for a silent depot of the south.

**Cause.** An answer must know that the planned depot has not joined below its time. Any one depot may admit it, just above its own closes (I7), so only the closes of all prove that. It is the same gap as that of [an excluded depot](b7-two-waits-that-a-rule-does-not-need.md).

**Fixed** at the second attempt, by [a quorum of sponsors](../a-join-needs-a-quorum-of-sponsors.md), which rests on no catalog. The first traded a wait for a wrong final answer, and the rest of this entry is about that.

## The fix that went

The catalog kept one time, through which the list of depots was sealed, and admitted a newcomer at the later of that and its sponsor's close. A cut said how far unlisted names were, apart from its slowest depot.
Sealing whenever a depot lags would write to the catalog every second. So a twin asked its resting engines whether a sealed cut would wake them, and proposed the least close that would.
Dropping strangers from a need did not work, in the engine or at the notary, since previews and the notary's second check read it. One placeholder stood for them.

That was right while the catalog kept every change. But it may lose its last ones, and then a lagging sponsor admitted a newcomer below a delivered answer.

Our repair had every open depot seal the list again after a gap in the catalog's versions, since each seal was some depot's close. It made one silent depot hold every join after an ordinary restart, and it left three holes:

- Voters that are rolled back, hear every node and find no newer copy leave no gap.
- The depot whose close was sealed may have left, or be written off.
- An admission may be on its way at the loss.

## Why it cannot be repaired

The point of the seal is that the lagging depot does not know of it. Let the nodes that do know lose it, and let the depot whose close was sealed be lost. What remains equals a fleet in which that depot never closed, where the newcomer must join just above its sponsor.
Without the seal, the answer has waited for the sponsor's own close, so whoever can admit a newcomer has the proof in its own log.

A join at the time of day would cover a wall clock, but only while the clocks are right, and it would bar a newcomer's history under a manual clock.

**Tests.** `PlannedDepotTest` loses the catalog's changes in three ways, and two failed with the seal. `NeedlessWaitsTest.aListedDepotThatHasNotJoinedDoesNotMakeItsGroupWaitForAll` is marked `@KnownBug` again, and the promise check allows that wait again.

## An excluded depot

`d != "d001"` waits for d001 for the same reason. It matches every depot that may yet join, and d001 may admit one just above its own closes, unheard of by any other (`NeedlessWaitsTest.anExcludedDepotMayLetANewcomerJoinBelowTheClosesOfAllOthers`).
We worked out a need for "all but these" on paper. It would rest on the seal above, and so could give a wrong answer in the same cases.

## A silent depot and no room

A depot reads its log for a program from one position, for all of its rules. With no room for further candidates, `ProgramBudgets` stops that position, and the program's plain filters stop with it. To go on they would need a position of their own, as another program has, in every flow, cut and checkpoint. We did not build that. `CrowdedPaceTest.andSoItDoesWithNoRoomAtAll` is marked `@KnownBug`.
