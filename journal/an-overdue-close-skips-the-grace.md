# A close that a failover has delayed keeps its grace: skipping it refused punctual scans

**Problem.** 40 ms of [a lost owner's delay](a-failover-crosses-the-line-twice.md) were the grace. It lets a scanner whose call was held send its next batch before the close.

| option | verdict |
| --- | --- |
| Drop it | A scan that waits behind a held call could turn late |
| Skip it if no call was held | At a peak some call always is |
| Skip it if no held call has a fact within 1 s of being late | Built in 71dd18204, and [taken back](#why-it-was-taken-back) |
| **Keep it** | Chosen |

The new owner first asks its replica twice, since the calls that the replica has held follow its first answer. The close must be 40 ms overdue already, so scanners have had that long to turn to a node that runs. A longer grace is never cut.

**Price.** A scanner whose held batch is in good time, but whose next batch is within about 0.3 s of being late, can now miss that close.

**Measured** only in virtual time: with an owner paused 50 ms before a close, `QuickFailoverTest` has the close committed within 180 ms, which it was not before. It was not timed on real lines.

## Why it was taken back

That price was a weaker promise. The protocol said that closes wait at least 40 ms after an outage, and the limits excuse a refused punctual scan only if it was sent to a node that hangs.

The trial, in virtual time: the owner is paused 50 ms before a close. A scanner sends a fresh scan to the replica or the spare, which run. 15 ms after the reply it sends a scan that was within the allowance when the owner stopped, as a gateway does that forwards several handhelds in turn.
With the skip, that scan was refused as late. With the grace, it is acknowledged. A refused scan can raise a false alert, which 40 ms of one close do not outweigh.

The wrong guess was that a held call says how old the scans behind it are. `QuickFailoverTest.aCloseThatAFailoverHasDelayedWaitsForTheBatchBehindAHeldCall` has that trial, and replaces the two tests of the skip.
