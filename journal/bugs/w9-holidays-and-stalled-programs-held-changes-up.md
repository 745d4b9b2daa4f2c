# W9, K27: holidays and stalled programs held changes up

**Found by** the review of 08e68a77.

**How it showed.** After a tally node had restarted, replacements and tables got 503 until every depot on holiday had been on, and a stalled program could not be replaced at all.
If a depot had left by a plain close for ever and was off, a replacement was accepted and then stood still.

**The cause.** A restarted node must know all that the depots can have sent. The catalog's record of a close ahead did not say that the depot had sent nothing since. The node also had to derive it all again, which a stalled program never does.
And only a close with `ahead` left a record by which a new run can do without the depot.

**The fix.**

- After a close ahead a depot promises, in the catalog, to send no later fact or close before that time of day unless the catalog has heard so first (`SitePause`). The promise is announced before it is made, so a member that takes over keeps it too.
  Until five minutes before that time, the record stands in for the depot's reply.
- If a program has not caught up, all that it could have given counts as given, as for a suspended one. A change at or after that time is made. With no time the fleet waits 5 s for the exact one, and then takes this, if it is not far ahead.
- A depot that has closed every stream for ever records its log, whichever call did it. A new version that needs its facts while it is off gets 503.

**The tests.** `ChangesAfterRestartTest`, and `LesserPromisesTest` for K27. The test that a holiday is waited for once now has a depot that went on after its close.

**What it cost.** A new kind of change, made three times for each close ahead. If a depot takes a fact or a close beyond its close ahead before that time has come, it still acknowledges it, but its feeds stop until the catalog has heard. So without a quorum such a fact streams only after the reopening.

A close ahead to a time that has passed, as in played history, gets no promise. That depot must stream its next fact with no catalog, so nothing shows that it has not, and it is waited for as any silent depot is.
If some depot has closed for ever, that close meets every wait for that depot alone, however long. So the bound is the newest fact or close only if the plan has no such wait. Otherwise the analyzer says how long the rules can wait after that time (`Boundary.lastWaitOf`).
A depot that has left and is off counts with the newest fact that it recorded in the catalog. No bound exists for a wait that the rules do not limit, nor for the facts of a site that is written off, and such a program must move again or be deleted.

## Attempts to break it

`HolidayPromiseTest` found three faults.

- **An owner on an old disk forgot its promise,** and sent a later fact or close while it could not reach the catalog. The promise is now noted in the log before it is made, and so is its end (`LoggedPause`).
  An owner whose copy of the catalog lacks that promise keeps it until a quorum has confirmed the copy. That costs two small entries in the log, which earlier builds store and ignore.
- **A tally node whose clock was slow** took a holiday that was over for one that went on, and accepted a change without the depot. It now waits for the time of some site, up to 5 s after its start.
- **A fact that was held back stayed so after the reopening,** if there was no quorum and the log did not grow. The feeds now go on by the clock.

A member of an earlier build would not know the promise either, so [its site makes none](n15-old-nodes-were-sent-what-they-cannot-read.md). Programs that name other depots were right through a holiday, beside programs that read the same rows.
The test that enshrined the 503 was rightly replaced, and its successor still demands the wait where no promise stands. 

Those three fixes were then attacked in turn. `HolidayFaultsTest` sends a site on holiday again and again, among facts, closes, power cuts, old disks of either member and losses of the catalog. In 150 seeds nothing later reached a subscriber while the catalog had the promise, and the feeds always went on afterwards. It has no spare, and no wrong clock.
By reading, the note survives expiry, a second holiday, a departure during one, and a member with an empty disk.

The bound on a stalled program was held against the answers of a fleet that did not stall, for six more programs: chains of waits, a count, a named depot, a multiple and a constant. It was never too low (`StalledProgramBoundTest`).

## Programs whose rules give no bound

**Fix.** A program that is stalled only because its answers cannot be disclosed has derived them all again. So its twins can tell the bound: the first check after a restart lets a twin reply although it holds answers back, with the latest stamp among them. The bound is that stamp, or the progress that the depots' closes allow if that is later. It serves beside a site that is written off too.

**Tests.** Two known bugs of `StalledProgramBoundTest` pass unchanged. `norBelowOneThatWaitsToBeDisclosed` has the instant before the held answer and its own, with a mutant.

**Cost.** A check and its reply each have one more field at the end, which older builds ignore.

**What remains.** A suspended program derives nothing, and neither does one with so many held answers that they are packed or that it must pause. The restarted node may have lost its disk, so nothing but evaluating the program can tell what it had delivered. To guess would let a replacement begin below a delivered answer. [The last section](#a-suspended-program-whose-rules-give-no-bound) narrows that.

**Tried by a tester.** On real processes, a program whose rules give no bound had answers from a depot that had closed for ever, and every tally node was restarted. A replacement got 409 a millisecond below its last answer, and 200 at it. That program was not stalled, so the bound from held answers was only read, which found nothing.

## A suspended program whose rules give no bound

**Found by** reading the paragraph on what remains.

**Cause.** A restarted node never took its own disk's word, although an answer is synced before it is delivered, and a node can tell when its store has not gone back.

**Fix.** Each node notes the version of the catalog since which its disk has not gone back and no tally node has been removed (`IntactLogs`). If a program was added after that, is suspended, and has no other bound, the node's own log gives the bound. The note is erased at any start at which the disk may be old.

**Tests.** `aSuspendedOneWhoseWaitTheRulesDoNotBoundIsReplaced` is no longer a known bug. It had given the new version another output, which is refused in any case, so it could never have passed. With the same output it fails without the fix. `butNotBelowAnAnswerThatItHasGiven` and `norBelowOneThatOldDisksHaveLost` are new, with a mutant.

**Cost.** One small key on each tally node, which older builds ignore. If a volume is rolled back with both `data/` and `run/` while its machine runs on, and its witness is not deleted, such a replacement may begin below an answer that the rollback lost.

**What cannot be fixed.** After a restart of the machine, or on an old or empty disk, nothing shows that the log has all that was delivered, and only evaluating the program could. The same holds for a program from before the upgrade. `aSuspendedOneIsReplacedAfterItsMachinesHaveRestarted` pins that.

**Tried by a tester.** On real processes such a suspended program was replaced after one and after two restarts of every tally node: 409 below its last answer, and 200 at it. With old disks that lacked the answer the call got 503, also after a further restart.
