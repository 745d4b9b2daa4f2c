# A close that a failover has delayed skips the grace, unless a scan is nearly late

**Problem.** 40 ms of [a lost owner's delay](a-failover-crosses-the-line-twice.md) were the grace. It lets a scanner whose call was held send its next batch before the close.

| option | verdict |
| --- | --- |
| Drop it | A scan that waits behind a held call could turn late |
| Skip it if no call was held | At a peak some call always is |
| **Skip it if no held call has a fact within 1 s of being late** | Chosen |

The new owner first asks its replica twice, since the calls that the replica has held follow its first answer. The close must be 40 ms overdue already, so scanners have had that long to turn to a node that runs. A longer grace is never cut.

**Price.** A scanner whose held batch is in good time, but whose next batch is within about 0.3 s of being late, can now miss that close.

**Measured** only in virtual time: with an owner paused 50 ms before a close, `QuickFailoverTest` has the close committed within 180 ms, which it was not before. It was not timed on real lines.
