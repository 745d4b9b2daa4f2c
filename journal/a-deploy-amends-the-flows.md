# A change of programs amends each depot's flow, and reopens none

**Problem.** Each deploy, each removal and the end of each backfill ended the twin's flow from a depot, and opened another with an order that named every program and arrangement.
Whatever was in flight was sent again. Two brakes kept that from starving the running programs: a twin joined changes for 200 ms to 3 s, and followed no change at all while any depot was still opening.
So one slow line delayed every deploy, and a replacement's second half always waited.

**Options.**

| option | why, or why not |
| --- | --- |
| Order "all programs of catalog version V", and send no lists | A depot that hears first would send tuples that the twin must refuse, which stops the whole flow. Twins also differ in what they have suspended, and arrangements are not in the catalog |
| Put all changes since the opening in each acknowledgement | It grows for as long as a flow lives, and acknowledgements may be overtaken |
| A reliable channel of numbered changes, many in flight | Every seal may then speak of any of many orders, which the twin must keep for each depot |
| **One amendment at a time, confirmed by a seal** | A twin keeps two orders for each depot, which nearly all depots share. Changes that come meanwhile go together, so a slow line batches only its own |

The first three were reasoned about, and not built.

**How it works.** An `Amendment` has a small `Order` of what joins, so the depot judges it by the code that judges an opening. If it cannot serve it, it ends the flow, and the opening is refused as before.
A seal counts the amendments before it. `FlowOrder` knows what was ordered at that count, and the seal says nothing of programs that came later (I3).

**Two traps,** which a new flow used to hide. [`amend.pml`](../lab/models/amend.pml) fails without either rule.
- A stray may leap over what the pack has shared, since the twin offers shared tuples to every reader. A program that the twin did not run yet was offered none. So a new program makes the depot forget that trail.
- A program that starts afresh under its old id would be sealed by seals that are on their way. That case still opens a new flow.

**A program that reads only arrangements waits for no depot.** The depots' stage derives nothing else for it, so the twin starts it at each depot's usual place, and its arrangements alone hold it back.
It is still ordered. Leaving it out altogether would save its part in a seal, but the usual place may go back when a pack regroups, and pacing, expiry and write-offs all go by the order.

**Measured** on a quiet machine of 32 cores, alternately, three runs each, with only this change and the slower news of a burst between the two builds:
`bin/tallymark bench --seed 7 --analysts 3000 --depots-named 600 --depots 12 --shards 2 --rate 3 --warmup 1 --seconds 5 --replace 60 --sample 2000 --up=--tally-heap=4g --up=--depot-heap=512m`.
There are so few facts that these runs checked at most one answer each.

| | reopening | amending |
| --- | --- | --- |
| 3,000 deploys, s | 34.6, 25.9, 26.9 | 24.2, 26.8, 27.0 |
| from a deploy of the burst to live, p99, s | 4.6, 4.4, 5.1 | 2.6, 3.2, 2.7 |
| depots' CPU-s until all are live | 177, 134, 142 | 124, 134, 134 |
| bytes off the hub, for each stored fact | 353, 307, 350 | 196, 186, 208 |
| kB/s from the tally nodes, with a replacement each second | 426, 394, 384 | 201, 208, 195 |

**A wrong guess.** We expected reopening to be most of a burst's CPU at the depots. At 12 depots the difference is within the noise: [the catalog](the-catalog-shares-pages-between-versions.md) and the backfills cost more.
What amending buys is half the bytes, and no wait for the slowest depot.
