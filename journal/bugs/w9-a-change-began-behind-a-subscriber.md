# W9: a change began behind a subscriber

**Found by** the review of 08e68a77.

**How it showed.** One tally node delivered an answer or a `progress`, and then was killed or lost its disk while a depot was silent. A replacement was accepted at an earlier time, so the answer was withdrawn, or the subscriber's cursor skipped
the new version's answers. The same happened to an answer beyond the closes that was still being derived again, and to all the past of a suspended program (seed 1303896).

**The cause.** One node's word was enough, though it need not have got what another had delivered. A restarted node went by the closes alone, and excused a suspended program.

**The fix.** Every tally node must vouch. After its start, and after the removal of any tally node, it asks each open depot once where its log ends, since whatever anybody had follows from those logs. `RestartRecovery` then vouches for a program if

- the program was added later, or its `progress` is beyond every fact and close in those logs; or
- each of its runs has been drained to the ends of those logs, as a question is. That is done only when a change asks for it; or
- it is suspended. Then the latest fact or close in those logs counts as delivered.

Otherwise the change gets 503. A depot now also seals its last facts within 2 s when no further entry comes, since a drain waits for that.

**The tests.** `ForgottenSubscribersTest`.

**What it cost.** A restart or removal of a tally node during the outage of a depot blocks changes until that depot is back. A depot that has left, or is written off, is not waited for.
A program that was suspended before a restart can be replaced only from the time of that restart, and its old version must run up to there.  If some depot has closed for ever, [its waits count too](w9-holidays-and-stalled-programs-held-changes-up.md).
Three messages have a new last field.

## Attempts to break it

We tried a change after a restart beside a depot that has retired, one that is written off, one that has closed ahead under a program with ticks, a scheduled version and a later `start`. None is held up (`ChangesAfterRestartTest`).
A depot on holiday and a stalled program did hold it up, which [is mended](w9-holidays-and-stalled-programs-held-changes-up.md).
A second reading, of removed nodes, depots that have left, and changes of lane during a drain, found no change that is accepted behind a subscriber.
