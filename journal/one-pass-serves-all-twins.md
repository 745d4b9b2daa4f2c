Replaced by [One spool reads a depot's history](one-spool-reads-all-history.md), as to the cache and the convoy.

# One pass over a depot's log serves all twins, through a cache and a convoy

## The problem
With four shards a lane has eight twins, and each had flows of its own that read, decoded, evaluated and compressed every entry.
[At the full size](what-the-full-size-showed.md) the depots' machines were full, and the hub's one thread bounded every backfill.
Yet twins give credit independently, and a paused twin must never hold up another.

## Measured
`dev.tallymark.cli.feed.FeedCost DIR DEPOT HOURS PROGRAMS SKEW` runs one depot's real feed and store against eight twins that take all at once.
The figures are CPU of the lane's thread for each stored fact, for all eight twins together. Each is one run on a crowded machine, where runs differ by a third.
The ordinary depot has 2.6 million facts and the simple compiler. The hub has 26 million and both compilers.

| backfill | before (6f90ea06) | one pass (186c3551) | with Zstandard | target |
| --- | ---: | ---: | ---: | ---: |
| `missing`, the hub | 1.31 µs | 0.47 | 0.27 | 0.5 |
| `missing`, an ordinary depot | 2.02 | 0.60 | 0.36 to 0.42 | 0.5 |
| 3,000 programs: rows of arrangements | 6.5 | 1.4 | 0.87 to 1.06 | 2 for both |
| 3,000 programs: cohorts, without stateful parts | 18.7 | 2.4 | 1.7 to 1.9 | |

**The last target is missed**, at 2.6 to 2.9 µs. The last row also gained from the planner, which meanwhile moved two thirds of the cohorts' bytes into arrangements.
What is left there is evaluating extracts (about 40%), and reading the log once for each kind of cohort (20%).

Live, an ordinary depot's cost is for each second and not each fact, and it did not change: 0.2 ms with `missing`, and 0.55 ms with the 3,000.
The hub's went from 1.2 to 0.8 µs a fact with `missing`.

## Options
- **Readers that travel together.** One cursor feeds eight flows, and splits when one lacks credit. Not built: twins order different arrangements
  and form different cohorts, so the groups would seldom be whole, and a reader that has split off needs a way back.
- **A cache of what was derived.** Built. `Unclaimed` keeps, by position, the encoded rows of each arrangement and the encoded tuples of each extract, for every shard.
  A block is compressed when its first twin takes it, and dropped when the second has. A flow's state is still its own position, so a miss costs only time.
- **The same on disk**, so that any distance between twins is covered. Not built: it would write about as much as the log holds.

What is shared must not depend on the twin. So an arrangement is known by its columns and guards, and its `since` counts only where it cuts a chunk.
The twin's id for it stays outside the compressed block. Extracts are shared one by one, and a new program invalidates only the extracts that it reads.

## What we got wrong
**We thought that the cache would gather the twins by itself**, since a follower that finds its work done is faster than its leader. That holds only within the cache's reach,
and a hub fills 32 MB in about a second. On the real fleet the hub still spent 1.9 µs a fact. Now a flow leaves 15 turns of 16 to a flow behind it, but only if that one
has credit, uses all its time and wants mostly the same (`Convoy`). With each twin starting a second after the last, the hub's 0.70 µs became 0.60, in a run that lasts only 19 s.
The cache also grows with the log. Twins meet only while the depot is short of CPU. When they were the limit themselves, the real hub was half idle and mostly made a pass for each.

**We dropped the guard index of each cohort** for one index of all extracts, with a filter behind it. Visiting other cohorts' guards then took 47% of the thread. Each pass has its own again.

**The stateful parts were the larger half.** Each that was behind read the log alone: 44% of the hub's thread was RocksDB, and 23% was testing guards.
`LaggingParts` moves those at one position together, which left 7% and 18%. The rest is their engines.
Always moving the hindmost would merge all passes, but new programs at the log's start would starve those halfway. So the foremost move too, at an eighth of the speed unless they are much nearer the end.
All of them rest for three quarters of the time while flows have work, because the whole fleet waits for the hub's rows.
Cohorts likewise get at most a third while rows wait (`DutyCycle`).

## Compression
After sharing, Deflate was more than half of the hub's thread. On 12 KB blocks of real messages, with the simple compiler:

| | ns a byte | ratio |
| --- | ---: | ---: |
| Deflate, level 1 | 9.35 | 2.57 |
| **Zstandard, level 1** | 2.52 | 3.08 |
| Zstandard, level -1 | 1.87 | 2.05 |
| LZ4, native | 1.46 | 1.79 |
| LZ4, in Java | 7.40 | 1.79 |

A quiet depot's live messages are tiny, and grew by 4%. The loser is `alternatives/compress-with-deflate.patch`.

## One depot at 100,000 facts a second
`bench --depots 1 --rate 100000 --speed 3600 --analysts 0 --warmup 10 --seconds 20`, with all eleven programs and no flag, on six shared cores. Every answer was right.

| seed | facts/s acked | `missing`, p99 | the slowest program, p99 | both members, cores |
| --- | ---: | ---: | ---: | ---: |
| 4711 (25 s) | 99,281 | 110 ms | 231 ms | 0.70 |
| 2 | 100,249 | 64 | 184 | 0.64 |
| 3 | 95,342 | 121 | 226 | 0.61 |

Answers used to fall many seconds behind. Some of the gain is the planner's and the twins'. Event time was sped up, so the window held only about 2.4 million facts.

## Several threads for one backfill were not built
At 0.27 µs the hub's 200 million facts take about a minute of one thread, and the twins are slower than that.
The stateful parts' engines at a hub could still use more cores. Their memory pool and their leashes belong to one thread.
