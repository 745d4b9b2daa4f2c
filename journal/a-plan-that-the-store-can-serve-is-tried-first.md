# A plan that the store can serve is tried first

## The problem

On 600 real depots, the programs that stayed behind were those with extracts or engines at the depots. Each made every depot read its log, though the shards held the same rows.
[The planner](plans-read-the-store-unless-more-would-leave.md) began from the depots' plan, and left it only for a reason. The choice depends on the order of deploys and on the traffic, so we had never seen all of it.
`PlanCensus examples/northgate '.*' 3011` now plays the benchmark's burst against a profile of the full size.

| the benchmark's 3,011 programs | before | after |
| --- | ---: | ---: |
| with an engine at every depot | 193 | 3 |
| compilations | 5,829 | 3,978 |

## What we did

`ALL_ON_SHARDS` is compiled first. If the store already holds all that it reads, it is chosen, and no other plan is made. It now covers unions of selections, tests of blinded constants, and broad folds.

**A broad fold may add columns to rows that leave anyway.** `least_slack` reads `due`, which no earlier program sends.

| option | engines at the depots | what leaves |
| --- | ---: | --- |
| never a new column | 44 | as before |
| **a new column, if the stream has over a million facts and a row of each leaves already** | 3 | `due`, with every scan |
| every public column from the start | not counted | columns that nobody reads |

This weakens I1: the first such program sends more than its results. The reply to the deploy lists it, and `local_work=depots` forbids it. Privacy and `offsite` are checked as for any plan.

**A state that few facts read is searched in the store,** where the lane already keeps a stream of over twice the size for ever. Its programs then share one copy of the changes. Elsewhere each keeps its own, since compaction keeps only what holds (I8).

**So is a recursion within one parcel that begins at a constant,** as `downstream` does at a depot. In the first run at the full size, its 44 programs did 45% of the engines' work, and kept 5.8 GB when the backfill was 28% done.
It is now recomputed by parcel, as `reached` is, so a program that starts now evaluates nothing of the history. A sift passes only the rows of parcels that have met the constant.
The price is a stream that is kept for ever where a window would have done, and more work for a live row.

| `downstream` from the hub, with 48 h between legs (`SharingCosts`, `300000 58 start`, one run each on a busy machine) | kept in an engine | recomputed |
| --- | ---: | ---: |
| history, ns a fact | 418 | 5 |
| live, ns a fact | 381 | 887 |
| live, `reached` in the same runs, whose plan is the same in both | 2,357 | 4,751 |
| state, KiB | 2,508 | 221, all of it a bounded cache |

For ordinary depots the live cost rose from about 16 ns to about 90, in those same unequal conditions.

## What the shards pay

A fold on the shards would hand every row to an engine, at 1 to 2 µs a row and program. Few rows can change a minimum, a maximum, a threshold or a set of groups.
`Summaries` finds how many tuples of each group a program wants, and a sift discards the rest in batches. The engine still decides the answers, so a sift that forgets is only slower. [Counts and sums](shards-total-any-members.md) have an operator of their own.

## Compiling

We expected a hot spot, and found a flat profile. Three successive sets of 400 plans took 34, 20 and 16 ms each on a busy machine, so a burst mostly waits for the JIT compiler.
The estimator's share fell from 27% to 13%. Otherwise a compilation costs what it did, and the gain is that there are a third fewer.

## What is left

- The first programs of a burst find an empty store, and stay extracts: about 130 of them.
- A selection by a blinded constant that no earlier program names stays an extract. A flag for it would have the history sent again.
- A `match` on a blinded value and a broad percentile take an engine at every depot.
