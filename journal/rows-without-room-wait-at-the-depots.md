# Rows that have no room wait at the depots, and only hoarders are suspended

**Problem.** A lane whose arrangements did not fit chose readers to suspend (`SuspensionChoice`: backfills first, then the author who held most).
Suspending a program at both twins loses its state once its facts have expired, so a full disk could lose data. And with one store for each stream and key,
the rows are no one program's doing: their amount follows the traffic.

**Decision.** `RowRoom` turns the free space into stops for the depots, whose logs have the rows anyway. Rows leave only when the *slowest* depot's close moves,
so the last room is that depot's.

## Four rules that we tried
`OutOfRoomTest` cuts one depot off for 100 days of event time while the other fills the disk. `CrowdedPaceTest` restarts the twin during such a wait. R is the lane's reserve.

| rule | what happened |
| --- | --- |
| Two fixed lines: under 2R only the slowest sends, and under R nobody | Deadlock. Anything else that takes the disk below R during the wait stops the one depot that could free it. Progress stayed at 1 ms of 160 days |
| Under R, the slowest may go as far as the fastest had come | Deadlock. It caught up, the floor rose to day 27, and no row left, since their segment also had day 28 |
| The same, and a window further | Still failed, and needed a ceiling for each arrangement, which a row from the future or a close ahead can lift |
| **The slowest may take half of what was free, counted in the rows' own growth** | Works. Room that others take no longer counts against it, and it has no clocks in it |

The last rule gave every answer, but the node first ran out of disk and restarted nine times. We suspected merges. The stacks showed plain flushes of up to 2.9 MB:
the reserve was a quarter of a small store, and less than what was already on its way. So the reserve is at least 6 MiB.
The test's disk grew from 3 MiB to 30 MiB on the way, since rows leave a segment at a time, and 3 MiB did not hold two segments.

## Suspending nobody was wrong
We deleted the choice of a victim altogether. A model-written trial on real processes then had one analyst's 1000-day look-back fill the disk, and a program with a one-hour window
stood still until the other was deleted. No close can end that wait, which breaks I6. Our own test had only a stateless bystander, and missed it.

So the choice is back, as `RowHoarders`, but as the last resort. It needs all of these: the rows themselves took at least half a reserve of the last room; no file is about to be deleted;
20 s have passed like that; and some other program would then go on. Before, a disk that anything had filled cost a program at once.

## What it costs
- Rows leave a segment at a time, which can be 16 MiB of long texts. On a disk with room for only one or two, a wait can last until room is added.
- A restart forgets how much the slowest has taken, so it may take half again. An eighth of the reserve is always left.

## A write that fails anyway
We first meant to keep a file that the disk refuses in memory, and retry. But RocksDB shares the disk and fails in the same moment, which already restarts the node from its checkpoint.
So a failed write throws the same `Disk.Failure`, and recovery keeps its one path.
