# A tally node's heap keeps a fixed slack

**Problem.** In [the second run of the whole target](the-first-runs-of-the-whole-target.md) every heap grew to its limit of 16 GiB, with 3 to 8 alive. That left less page cache than the store had files. The roofline is what is alive, plus one young generation.

The collector's logs showed three causes. Each is G1 doing what it is made for.

1. **It keeps 40% to 70% of the heap free.** That is sensible at 500 MiB, and 5 GiB too much at 8 GiB.
2. **It grows the heap when pauses are frequent.** One node went from 0.9 to 15 GiB in the first minute of the backfill. Its pauses came from rows that survived, so they got no shorter.
3. **It shrinks only after a marking, and marks only when the heap is nearly full.** That node marked seven times in the next half hour, and never gave back more than 0.7 GiB.

## Options

| option | result |
| --- | --- |
| Limit the young generation to 2 GiB | Tried in that run. The heap still passed 14 GiB, by causes 1 and 3 |
| Fixed free ratios of 20% and 30%, with pauses of 20 ms | Tried on one twin beside a usual one: 16 million facts, 3,011 programs, an overloaded machine. It ended at 1.6 GiB against 3.9. But a small heap then has no room for its young generation: 851 pauses against 172, and 25 s of them against 12 |
| ZGC or Shenandoah | Not tried. They would end the pauses, but their barriers tax the backfill, which is short of CPU. They too would need a limit that follows the live size |
| A smaller limit | It is also the programs' quota, and what they keep varies threefold |
| **Ratios that follow the size. Chosen** | Below |

`HeapTrimmer` sets G1's two ratios every five seconds, so that they leave 2 to 2.5 GiB free, or 55% to 70% of a small heap. If 4 GiB lie unused, it asks for a marking. It does so through the periodic collection, so that `jcmd GC.run` stays a full one for whoever measures with it.
The young generation is at most 2 GiB, and on a large node at least 30% of the heap. The pause goal is 30 ms, and pauses must take a fifth of the time before they make a large heap grow.

## The first setting was too tight

It had a young generation of at most 1 GiB with no floor, and 1 to 1.5 GiB free.

We modelled the load on the logs: 1.2 GiB of garbage a second, pages that grow to 3.0 GiB in 40 s while others are replaced, and then 30 calm seconds. One run each, on a busy machine:

| resident GiB, with so much alive | 0.7 | 1.5 | 2.2 | 2.9 | calm, 2.9 | CPU-s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 2.9 | 5.9 | 7.2 | 8.2 | 8.4 | 12.4 |
| after | 2.7 | 3.4 | 4.1 | 5.0 | 4.9 | 14.0 |

At the full size, four minutes into the backfill, nodes then had 3.7 to 4.3 GiB resident, and next to no major faults. But the collector had used about 140 CPU-s of 1,100.
**The model had missed that rows in flight survive every collection,** so a pause costs about the same whatever the young generation's size. And on a busy node G1 shrank that to 200 to 500 MiB for its pause goal. In the worst half minutes two nodes stood still for 4.6 s each. Two nodes of the earlier run had for 1.0 and 2.8 s.
So we doubled the young generation and the slack, and added the floor. The model then ended at 5.8 GiB, after 102 pauses, against 172 with the first setting and 92 before. It used 23 CPU-s, which is more than either, under another load on the machine. The settings were not measured apart. None depends on the programs.

**Pauses remain.** A young collection takes about 20 ms at the full size. We did not reduce the garbage, which is 1.5 to 2 GiB a second in a backfill.
