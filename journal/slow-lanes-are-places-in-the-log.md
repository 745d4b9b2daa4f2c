# A slow lane is a place in the log

## The problem
No program's traffic may delay another's seals (I6), and a seal cannot take effect before its own
data. With one credit for a whole flow, a program that its twin cannot keep up with stops every depot
for every program. A backfill has the opposite fault: a small depot sends its 50 hours at once while
the hub is still at its first, and the twin can forget nothing in between.

## Options
- **A fixed number of lanes, each a flow with its own credit and seals.** Not built. It multiplies
  seals by the lanes, and moving a program between lanes needs a handover of its position.
- **One flow, with each program at its own place in the depot's log.** Chosen. New programs needed
  that anyway. A twin's acknowledgements carry terms (`Pace`): hold these programs, and stop those
  backfills at this close. A held program simply stays behind, the seal says so, and the others are
  sealed past it. Its backlog is the depot's log, which costs nobody any memory.

Beside `heavy`, a recursion that saturates its shard, the p99 wait of `missing` was 1.34, 1.07 and
0.87 times what it is alone (three runs, 12 depots).

## What it does not cover
Between shards there is still one credit for all programs, since an outbox is one log. It closes only
at two million queued tuples.
