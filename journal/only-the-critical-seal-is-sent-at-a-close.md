# At the instant of a close, a depot does only what the critical answers wait for

## The problem
`missing` alone at 600 depots waited 61 ms at the median and 120 ms at p99, and the target is 50. Most of that is the slowest of 600 closes, on machines where 70 processes wake at one instant.
[An earlier entry](where-a-close-spends-its-time.md) found no slow step. So this time we counted everything that happens at that instant, and asked of each thing whether an answer waits for it.

## What one close took
We traced an owner with four twins. It made 56 system calls for one close. One was a sync, and the replica makes another beside it. The rest were for waking threads and for ten messages:
the entry and its acknowledgement, four seals, and four acknowledgements of those. Each further lane with programs adds eight. No Java method has 4% of the profile. The code is cold each second, so the cost follows the number of wake-ups.

| no answer waits for | what we did |
| --- | --- |
| the twins' acknowledgements. A tally node's one thread wrote 600 of them while it was reading the other seals, and each woke two threads at its depot | a routine seal is acknowledged 80 ms later. As in TCP, a second seal, a repeat, a gap or a change of credit is acknowledged at once. The price is that a lost seal is repeated about 80 ms later |
| the seals of the other lanes | they hear of a close up to 60 ms after the critical lane, by the size of the fleet |
| a lane with no programs, which woke for every commit, and greeted its twins at any moment | it does both half-way between two closes |
| timers for repeats that are not needed | `Clock.timer` can be dismissed. A dismissed task may still run, as it always does in the simulator, so nothing rests on it |
| page walks, after a second of other processes' work | depots ask for huge pages, at about 4 MiB each |

Holding news back from a lane has one trap. A twin shows each lane the furthest point that any lane has seen, so a lane that lags would refuse that twin its flow. It is told the news before it hears an opening.

## Measured
Five depots and four twins with TLS and `missing`, on wall clocks. Both builds ran at the same time on six cores of a very busy machine, once. CPU is from `schedstat`, from 20 ms before the second to 75 ms after it,
as the median of 24 closes at four depots. "After" has the round's other changes to seals and feeds too.

| | before (93bcd7a8) | after (71279d87) |
| --- | ---: | ---: |
| an owner's CPU around a close, ms | 4.1 | 2.4 |
| times that its threads ran | 23 | 16 |
| its replica's CPU, ms | 1.2 | 1.1 |
| a pair's CPU in the whole second, ms | 14.7 | 11.4 |

Huge pages alone took the owner from 3.5 ms to 2.8, and the replica from 1.4 to 1.1, in another such run with two twins. Five depots are too few to show a change at the tally nodes.

Each node now notes when a close passes each step, and [the benchmark prints that](../docs/performance.md#running-the-benchmark). Here, with eight depots and the same busy machine, the median close was begun 1.9 ms after it was due,
logged at 2.3, synced at 6.0, committed at 8.2 and sealed at 10.0. The last seal was in effect at 16.5, and the twin had decided at 18.6. So the two syncs are the largest part that is ours to wait for.

## Not done
- **Collecting garbage between closes.** A quiet depot's young collections take 1 to 3 ms and come about every 40 s, some of them inside a close. Java cannot ask for a young collection.
- **Reusing the write-ahead log's files**, which would spare a sync the file's new length. RocksDB's reader [has a defect](a-store-counts-its-writes.md) in just that part, so we did not try it.
- **Syncing on the event loop.** It would save two hand-overs, but a slow disk would then look like a lost member.

## Why the p99 at 50,000 facts a second had got worse
It went from 161-198 ms to 226-319 ms in [the runs of the new log](facts-are-indexed-in-pages-by-time.md), and we had suspected the log. The steps clear it: the measured closes that we looked at were all sealed within 45 ms.
The time went between "in effect" and "decided", and only from the 25th close on, which is the first with answers, since event time runs an hour a second there.
In one run that step took 250 to 430 ms at that close, and 10 to 40 ms twenty closes later. Half of the tally node's CPU in those seconds was the compiler's.

So it is cold code. A twin now only appends rows until candidates fall due, and then runs the sifting and the engine for the first time, on a whole hour of them. The benchmark's warm-up of 12 s ends before that.
