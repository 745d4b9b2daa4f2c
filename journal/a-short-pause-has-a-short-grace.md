# A close follows 40 ms after a short pause, even if both members had one

## The problem
With processes paused for 2 s each minute, answers should come within 100 ms of the moment at which their depots could first have closed.
They took 214 to 230 ms at p99 with one process paused, and 1.8 s with all of them. We found both causes by reading `Closer`, and `WallClockTest` now has the second.

- **The owner looked for the end of a stall every 100 ms,** and then gave a grace of 100 ms.
- **Two pauses passed for one long outage.** If the owner stood still while it waited for its replica, the commit had waited up to 4 s. After 3 s, scanners may have been told to retry,
  and get half the outage as a grace, which is the 1.8 s. Among 48 depots one has such a pair of pauses in most runs, and it recurs each minute.

## What changed
A commit now wakes the closer. A call's deadline no longer counts the node's own pauses, so two short pauses fail no call, and the closer judges each member's pause by itself.

The grace is 40 ms. It used to run from when a batch of backlog was taken, and now runs from when that batch is acknowledged, for up to a second.
So a slow disk no longer uses up the time of a scanner that waits for each reply.

**The price:** a scanner that needs more than 40 ms from one reply to its next batch can have facts refused as late that 100 ms would have saved.
That concerns only facts which were already within the pause's length of the allowance. Such a site should have a longer allowance.

## Options that were not built
- **No grace if the site's facts usually come early enough.** The figures on lateness are a sample, so this would refuse the rare slow scanner.
- **The replica tells the owner when it has turned a call away.** That is exact, but needs a new message, and gains nothing once no call fails.

## Measured
See [the figures](figures-of-the-single-threaded-twin.md#on-one-machine). No fact that was sent on time was refused.

## The seals that were a second late
The trace keeps the last note of each step. The rows of arrangements can pass a close one turn before the pack does, and that seal was noted under the pack's close, which was a second old.
No answer waited for it. Each flow now notes a close once. We found this by reading, and have not seen the trace of a full fleet since.
