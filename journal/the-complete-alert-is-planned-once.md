# The complete alert is planned once, and keeps a waiting scan only until its deadline

**The problem.** [At the full size](where-the-time-goes-at-the-full-size.md), deploying took 117 s with `examples/carrier/room/alert.dl` and 31 s without. The alert was not live after 690 s, and had 9.6 GB of state.

## Where the 117 s went

**We had blamed the plan's 460 kB, at 1,800 nodes. That was wrong.** The catalog holds it in 39 kB, and depots get only its digest and seven small extracts.
The threads' times of that run show five tally nodes in turn, each planning for 8 to 15 CPU-s. The benchmark gave up on a call after 15 s and asked the next node, which began anew. The shipped clients triple their patience, and the benchmark now does too. That is a change of the benchmark, and no gain of the product.

One node took so long for three reasons, which multiply:

1. **Bounds that never decide.** A start gives a rule the guard `c <= t`. With `x = t + w`, the analysis found `u <= x` and also `u <= 2 * x - c`, and could not compare the two.
   Each later rule combined those, up to `scanned * 512`, in the waits of every table and for each of ten streams.
2. **Three attempts.** A program that took over a tenth of the budget was abandoned, planned as its draft, and then planned again with its start.
3. **Up to three layouts,** for the choice of where its work runs.

| change, each on top of the last | steps for one layout, in millions | the plan, kB |
| --- | ---: | ---: |
| before: 3, then 5.4 for the draft, then 30.8 | 39 | 458 |
| `Bounds` drops a bound that only adds to another | 18 | 351 |
| The first attempt may take half of the budget | 10.4 | 351 |

Steps are counted, so they repeat. A warm node takes about 0.8 s for 10 million. What is left of the plan is 200 tables, each with a dozen waits.

**A wrong guess.** We first refused any bound of a variable that names the variable itself, and nothing changed. The rule's `x` and the head's column are two variables, so the bound does not look circular.
The rule that works is asked of the results: a bound goes if it has all the parts of another, and the inequalities show that the rest is never negative. Without that proof it would also drop `t + x` beside `t + 1d`, which does decide.
Dropping a bound can only lengthen a wait. Of 700 random programs and `lost.dl`, each with and without a start, no decision's need changed. Nor did any plan of the benchmark's first 400.

This does not help `x = t + n * 1d`, which [breeds bounds of another kind](the-rooms-alert-joins-forward.md#what-the-compiler-could-not-take). Both such texts were still being planned after 100 s on a busy machine.

## What its backfill does for a row

The store sifts all scans in batches, as for `missing`. About one in 180 is quiet for a day, which is 3 million at a shard of the full size.
Each of those goes row by row through some 30 steps in nine stages, is sent between shards five times, and enters eleven sets. Every row in them carries a need of five parts or more.
In the full size's profile, checkpoints of that state took 40% as much CPU as all programs' own work.

| change | by itself |
| --- | --- |
| A join that tests a number of a derived relation gets a selection of its own (`JoinSelections`) | `allowed` was sent whole and kept for six days, though its join wants only `n > 1`. It was 10,899 rows and 1.4 MB at a shard of 2 million facts, and its largest table. Now only the rows before a holiday are kept, each until its own deadline: under 500, at a shard of 7.7 million |
| A need whose parts lie at fixed distances takes one word | A pending `overdue` takes 87 bytes for 126, and a row of `dated` 82 for 110 |
| `Need.and` merges stream by stream | Making needs fell from 13% of the engines' samples to 7% |

The first is the one that grows. By arithmetic, six days of `allowed` at the full size are 66 million rows and 8.7 GB, twice over. The run had only its first day.

Our first selection also took a summary with no key, which the partitioner then gathered and no longer broadcast. So the relation must share a symbol with its partner in the join.

| not built | why |
| --- | --- |
| No set for a table whose rows cannot repeat | Only one of the eleven can be shown to. Both twins send, so every receiver needs its set |
| One analysis for all three layouts | About a tenth of planning. An analysis fills its tables lazily, so one that the budget has interrupted would give wrong waits to the next layout |
| Explaining and rehearsing only the layout that is chosen | 7% of planning in a burst |

## Its cost beside `missing`

```sh
bin/tallymark bench --seed 11 --depots 4 --shards 2 --office --programs alert --analysts 0 --backfill 1 --warmup 1 --seconds 4 --sample 10
```

The commits ran in turn on 32 quiet cores, three times each. The alert's fleet had 20 of them and 15.4 million facts, and a fleet for `missing` had 12 and 13.7 million, at the same time.
The later commit has all five changes, which were not timed apart. Each run checked 354 to 396 answers, and all were right.

| | `alert`, 2fcc68b38 | `alert`, 5c029b44b | `missing`, both commits |
| --- | --- | --- | --- |
| from its deploy to live, s | 21.0, 18.7, 18.6 | 15.2, 15.8, 16.4 | 3.8 to 4.5 |
| the run's clock when it was deployed, s | 13, 12, 12 | 10, 10, 11 | 6 |
| a twin's node's CPU for each stored fact until it was live, µs | 4.56, 3.77, 3.81 | 3.52, 3.51, 3.68 | 1.02 to 1.20 |
| the tally nodes' heap afterwards, MiB | 341, 321, 386 | 250, 252, 268 | 46 to 57 |
| their disk, MiB | 513, 518, 586 | 499, 483, 518 | 187 to 275 |
| bytes off the hub for each fact | 27 | 27 | 13 |

So it is live a sixth sooner, in a quarter less heap, and still costs over three times the CPU of `missing`. Most of the time gained is planning, in a cold JVM. The backfill gained little.

## What stands in the way

**Its nine stages share one core,** since a program is worked on by one thread at a time. At the full size it gained about 2 hours of history in 15 s, beside 3,000 live programs.
The engines' profile is flat. So it will still be live some minutes after its rows have come.
