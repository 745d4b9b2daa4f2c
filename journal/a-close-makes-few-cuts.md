# A close makes a few cuts, and the cuts of backfills are level

**Problem.** On 600 depots [the twin's own thread was full](the-burst-of-3000-programs-on-the-store-of-files.md) of cuts, polls and seals, and the depots sent 47,000 seals a second where 4,800 would do. While that thread keeps books, all its workers idle.

**The floor.** A twin must take 600 seals at a close, and make one cut for each stage. At an estimated 3 µs for a seal and 10 µs for a cut that is 2 ms a second, plus a visit to each program that the close moves.

**The meter** is `FleetCosts`: production code in virtual time, where a twin's work takes virtual time too. Without that no queue forms, and the first fault below does not show.

## What was wrong, and what we did

| fault | how we knew | change |
| --- | --- | --- |
| A seal that waited in a twin's queue was repeated about seven times a second. Each greeting drew an acknowledgement, which reset the back-off | `Outflow.repeat` was 8% of an ordinary depot's samples. The rate is computed from the code | The twin answers a repeat with `Reply.Busy`, and the depot waits 3 s, or until the queue moves |
| Each stray and hand-over had a seal of its own | 6.8 live seals a second on each link, in the meter's burst | Beyond a few, they are 100 ms apart for every 50 depots |
| A close brought a cut every 2 ms, and each went to eight twins | `makeCuts` was 17% to 29% of the thread | `SlowestCloses` tells the last seal of a close without a look at the other depots. `CutSchedule` gives that a cut at once. The others, which matter only to needs that name depots, share a thirteenth of the thread |
| Each poll searched the new rows once for every reader | `hasNewRows` was 15% of the thread | `ReaderIndex` files readers under their constants |
| Making a cut compared all streams' closes again, and a new group laid the table out anew | 8% of the thread | `CloseTable` keeps both up to date as seals come |
| Programs that a shard had once stated apart never shared a cut again, so each had its own meets | At the full size, cuts between shards took about 35% of the thread | `Neighbours` keeps the stated object when that is the newest |
| Every backfill's cut differed from every other's at single depots | The same profile | A cut that is a minute behind at *every* depot is levelled to its slowest. It then takes a few bytes, and no time for each depot |

A weaker cut is always safe. Levelling ends as soon as any depot has caught up, so a silent depot holds back no other's answers.

## Measured

`FleetCosts examples/northgate 600 1000 2`, one run each on a busy machine, before and after the first, third, fourth and fifth changes and [the shorter orders](depots-do-not-hear-of-readers-of-stored-rows.md). These runs read the thread's CPU time at every look at the clock, which adds to both columns.

| | before | after |
| --- | ---: | ---: |
| a live twin, with its programs' work and checkpoints, ms a second | 131 | 81 |
| the same with ten replacements a minute | 142 | 93 |
| bytes a second for each depot and twin, live | 360 | 230 |
| last close to progress, p50 and p99, ms | 12, 30 | 10, 23 |
| a twin in the 15 s after the burst, ms a second | 179 | 282 |

The last row got worse. The twin was full during the burst in both runs, and the second shared its cores with a test run, so we do not know whether that is real. With 3,000 programs a live twin took about 100 ms a second, of which cuts were 5, seals 13, polls 13 and asking programs what they await 9. So seals and cuts are still about nine times the floor, and the profile is flat.
**We did not measure each change by itself, nor on programs outside the benchmark.** The shares in the first table are what each could gain at most.

**The meter misses the last two faults.** With 40 depots, 1,000 programs and four slowed shards they came to 2% or 3%, and under 1% afterwards. They need minutes of backfill.

## Options that lost
- *Patch each cut as seals come.* That is work for each seal and each distinct cut. Copying a row of 600 closes a few times a close is less.
- *Remember meets between cuts.* It saves the meets, but not the statements, and cuts of backfills keep changing.
- *A longer back-off, without `Busy`.* A sender cannot tell a queued seal from a lost one, so lossy lines would pay.

None was built.

**Wrong guess.** We took the 47,000 seals for backfills' progress, to be sent less often. New seals of a cohort were already 1.9 s apart.
