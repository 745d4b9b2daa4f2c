Replaced by [Programs search shared arrangements in place](programs-search-arrangements-in-place.md). The figures are those of the first sieve.

# What a scan costs a twin

**The problem.** Half of Flink's CPU is 0.6 µs a fact for each twin, all in. And whatever a twin does between a close and its alerts is part of the wait.
All figures are a thread's CPU time, one run each unless a range is given, on a shared machine with a load of 35 to 220 on 32 cores.
Compare only those in one table, which ran side by side.

## Why `missing` left the general engine
| | ns a fact |
| --- | ---: |
| the engine, with three stores a scan | 700 to 1,220 |
| the engine, screening candidates by their close and keeping no set of them ([patch](alternatives/screen-candidates-without-a-set.patch)) | 690 to 1,020 |
| a throwaway loop: one hash probe a tuple, and a short list for each parcel | 260 to 380 |

The throwaway gave the same answers. Screening gained nothing beyond the noise. So `missing` got [a sieve](a-sieve-sifts-in-the-order-of-time.md).

## The first sieve did its work at the worst moment
It left tuples unread until their close. With a real window that put 100 ms in front of every alert, where we had estimated 36. Three ways out:

1. **Index the unread tuples too,** and look up only the candidates that fall due (reasoned). A second index for every scan, and nothing is dropped at once, as I5 asks.
2. **The throwaway's lists** (reasoned). A late scan of a hot parcel walks the whole list, and it serves one bound.
3. **One index for candidates and witnesses,** in which a tuple meets its neighbours as it arrives. Chosen: `Mesh`.

A meeting is only a short cut. It gives up after 16 rows of a key, and one number says up to what time witnesses must look again when they are sifted.
A candidate that falls due is checked against the index, so an answer never waits for sifting. Each arrival pays for sifting two closed rows, and tidying does the rest.

A candidate whose time is not yet closed only notes its witness, and goes when it is sifted. Were it dropped, a program with a shorter bound that joined
next would miss it. Its row has to stay anyway, as a witness. Rows never lose a role, so a checkpoint can read them late.

`FullSieve`: 20 million pending parcels, 55,560 scans a second, from the wire on. Small pages.

| | sifting at the close ([patch](alternatives/sift-at-the-close.patch)) | meeting on arrival |
| --- | ---: | ---: |
| longest close | 101 ms | 0.2 ms |
| with a parcel that has 10% of all scans | 107 ms | 0.2 ms |
| after a minute with no close | 4,847 ms | 0.3 ms |
| the first close after a restart | 14,051 ms | 0.3 ms |
| reading the checkpoint, in one piece | 2.9 s | 8.8 s |
| CPU for a scan | 1,559 ns | 1,804 ns, under a profiler |
| the same, with closes a minute behind | 826 ns | 1,347 ns, under a profiler |

Few alerts fall due in those closes. One costs about 1.5 µs.

## Winning the CPU back
- **Huge pages** for tally nodes: 1,296 ns in a third run beside those two. We had seen 12% with the engine.
- **A radix sort in place of a heap.** Taking rows one by one from a heap of runs was a quarter of the sieve's samples. `Unsifted` takes 65,536,
  sorts them, and puts back those that a row in the heap is ahead of.
- **A roomier hash table,** at 5 bytes more a parcel; reading the bitmaps ahead; eight digits of a barcode at once. Not measured apart.

| ns a scan, with huge pages | before the last two | after | after, all mapped (small pages, a later run) |
| --- | ---: | ---: | ---: |
| filling the window | 653 | 478 | 636 |
| steady | 1,372 | 1,056 | 1,523 |
| hot parcel | 1,739 | 1,446 | 2,097 |
| closes a minute behind, as in a backfill | 1,053 | 773 | 1,211 |
| heap, MiB | 1,059 | 1,096 | 39 |

A parcel takes 57 bytes, and 29 in a checkpoint. On the heap the longest slice was 14 ms, that of a save 11 ms, and 33 ms when all 20 million alerts came at once.
With 790,000 parcels (`SharingCosts missing 1 55560 900 150`) a fact took 785 ns at first, and 578 with all of this.

## Many programs
`losses_by_period` computed `bucket(t, width)` at the depot, so each width had an extract and a sieve. Now the planner leaves that until after the negation.
21 of them at 11,112 facts a second took 0.072 cores and 30 MiB, and now take 0.015 and 6, with as many answers.
At first their tables were then kept for ever: the analysis of lifetimes did not look at what a `Decide` computes afterwards.

All 3,000 programs at 55,560 facts a second took 0.75 cores after that change alone, and no shape stands out.
On separate machines tidying was 17% of a tally node, since each round visits every program. `Chores` now spaces the rounds by their number.

## What is left
- **The target is missed with a full window:** 1.06 µs on this machine, before flows and checkpoints. The profile is cache misses (a slot, a row and its two
  neighbours in line), and a fifth is decoding.
- A checkpoint is read in one piece.
- Copies of `not_received` for all depots do not share their candidates. Each waits for one depot, and a line is in the order of one time for all.
- `waiting` looks at 10,000 candidates of a sieve. Beyond those it gives a lower bound, and may name a depot that holds nothing back.
  It does not count a row that lies on a shelf under a key that the program has not wanted yet.
