# Rows are compressed once, room is reserved at deploy, and a full lane gives up the fewest programs

**Problem.** [The last run at the full size](five-runs-at-the-full-size.md) ran out of room with 7 of 51 hours to go. The estimates had accepted every program, 285 were suspended one after another, and the lane stood still.

## Where the bytes go

We ran all 3,011 programs on 12 depots at the real density, with four shards and 51 hours of history, and logged the size of each arrangement.
That is a fiftieth of the fleet, so the table has those figures times 50. They are GiB at a node that has a quarter of the keys.

| arrangement | memory, plain parcels | memory, blinded | rows on disk, plain | rows on disk, blinded |
| --- | ---: | ---: | ---: | ---: |
| scans, for `missing` | 2.9 | 3.3 | 1.7 | 3.0 |
| scans, for the analysts | 5.3 | 6.0 | 3.7 | 6.6 |
| dispatches | 2.3 | 2.8 | 1.0 | 1.8 |
| packings by container, with their items | 1.8 | 2.1 | 0.5 | 0.9 |
| all packings, gathered at one shard by item | 6.7 | 8.4 | 2.0 | 3.7 |
| **the fullest node** | **19** | **23** | **9** | **16** |

The plain rows on disk are worked out from their number and a sample's compression. The blinded figures are from when a token took 18 bytes in memory. At 16, a later run had 5% less for its keys, and all 3,011 programs became live in it.
That run also kept an arrangement of departures for twelve programs, at 2 GiB of memory and 1.4 of disk. We think that they test the blinded parcel in a way that the large one has no flag for. Programs keep 4 to 5 GiB of their own beside that, mostly `skipped_step`, the folded counts and the two copies of `downstream` that name the hub.

**A wrong guess.** We expected the history that only narrow programs search to be the waste. But broad programs with 48-hour windows need nearly all the same scans and dispatches.
The real waste was in the quotas: arrangements spilled at half of the heap, scratch pages stopped at half of the free disk, and the store wrote 31 GiB of raw rows there and merged them again and again.

## What we changed, and what we did not

- **A heap beyond 10 GiB gives arrangements 70% of that part,** since queues and the collector do not grow with it. At 26 GiB they spill from 16.2 GiB, not 13. Scratch pages leave the store 3 GiB or a tenth, not half.
- **Pieces of rows are compressed before the store sees them.** So the store's log, its merges and a twin's copy all handle a third to a half of the bytes, and the twin knows what its rows take on disk.
- **Columns with deltas** were measured on real pieces. They take 8 to 9 bytes a row against 11 with plain parcels, but 18 to 21 either way with tokens, which are random. Not built.
- **A key spelled only once on disk** would save about 5 GiB with tokens. But a piece would then depend on older ones, and could not be deleted when its own rows expire. Not built.
- **One copy on disk for both the checkpoint and the spill** needs ids that outlast a restart. Not built.

## When room runs out anyway

Dropping a segment read the key of each of its 32,768 rows, and those keys were on disk. Now a segment leaves the readers' view at once, and its rows are forgotten 256 at a time.
A step that had to wait for the disk is followed by a rest of three times its length. An arrangement with no readers gives up its whole table of keys unvisited.

Suspending the reader with the longest window frees nothing if others hold the same rows, which is why so many went in turn. `SuspensionChoice` weighs groups of readers by what each program's going would free, and takes backfills before live programs.
Backfills wait meanwhile. Rows in the store that would fill the disk now count too, since a full disk ends the node and the critical lane with it.

With a heap of 1,200 MiB and a disk quota of 200, for a twin whose arrangements needed about 1,100, 1,011 programs were deployed on real processes. Twelve were refused and 173 suspended, nearly all in four groups.
All the others became live, with a median of 48 ms from a close to their progress, and `missing` had a p99 of 32 ms. We did not repeat that run with the older code.

## A copy from a slow lender

A scan over gigabytes of deleted rows outlasted the borrower's 6 s, and each repeated request was read again. The lender now keeps its last piece, and starts the lease after reading it.
Simply doubling the borrower's patience would also slow its recovery from a lender that has died. So it grows only when a piece arrives after the borrower has given up, which proves that the lender was only slow.
Trimmed outboxes are deleted in ranges, and the store compacts a twin's deleted ranges away.

On a busy machine an empty twin copied 981 MB in 16 s, and had restored its 33 million rows 28 s later. At that pace the fullest twin of four shards would take about ten minutes, which we have not measured.

## Reserving

A new program is judged with the footprints of those that are deployed, whether or not they have taken their room yet. Equal arrangements count once in a lane, and a gathered one counts at its own nodes.
Keeping footprints in the catalog would also settle a race between two nodes, but they follow the traffic and would go stale there. Each node works them out when it first needs them, and holds room for the programs that it has just accepted.
With made-up reports of the full fleet's traffic, none of the benchmark's programs is refused, down to 14 GiB of free disk.

## The heap that grew under retention

Three heap dumps over 100 days of event time showed no leak. What grew were the arrangements that `reached` keeps for ever, and two caches of answers that had bounds too high for a short run to reach: `Recent` stopped at 27 MiB,
and `Sightings` would have gone on to 64. Its filters now leave with the answers that they describe, and stop growing once one has outlasted the retention.
