# Three witnesses to the time of day

## The problem
A close cannot be taken back. If the owner's clock jumps a day ahead and it closes by that clock, the
depot refuses a day of scans. If it jumps back and the depot stops closing, every fleet-wide answer
stops too.

## Options
Reasoned; the outcome is tested in `WallClockTest` and under random faults.

- **The earlier of the two members' clocks.** Never closes the future. But a clock that jumps back
  stops the fleet, and the partner's reading is always a message old, so every close is late by that.
- **Limit how far a close may move in a second.** A restart forgets the rate, and catching up after
  an outage looks like a jump.
- **The middle of three**: each member's clock, and the steady clock carried on from when they last
  agreed within a second. Chosen. One jump either way is outvoted, and when all is well the middle one
  is the owner's own clock, so closes fall on the second. Until the two have agreed once, the earlier
  is taken.

## The grace after an outage
Two demands pull apart: closes within 3 s of losing a member, and time for the scanners' backlog. A
fixed grace meets one or the other. So it depends on the outage. After a pause of under 2 s no call has
failed and the backlog is already in the sockets: 100 ms. After that scanners have been told to retry
in a second, so it is at least 1.2 s, and half the outage up to 10 s. It stretches while backlog keeps
coming, so a long queue is not cut off by a guess. These figures are reasoned from the retry interval,
not measured on real scanners.

## Idling
In a pair without spares the close is the heartbeat: an idle second is one message and one sync at
each member. With a spare the members speak five times a second, to notice silence in time. Measured
on real processes with a spare, over 20 s and with everything else in the process: 1.45%, 1.2% and
0.6% of a core for owner, replica and spare.
