# The stages of a program run at once, and a row costs each of them less

**Problem.** [At the full size](where-the-time-goes-at-the-full-size.md) the last programs were live over 200 s after nine in ten, each on one core, and the complete alert far later.
In a rehearsal with 290 million facts a shard, the alert worked for 80 s on one thread while the node was 81% idle.

## Where one program's time goes

A model-written driver, which is not in the repository, ran plans for four shards on one thread, with no network, as `SharingCosts` does. These are single runs on a busy machine, at 005b38da9.

The complete alert, on 11.3 million facts of 60 hours at 600 depots:

| stage | does | ns a fact | rows sent on, for 1,000 facts |
| ---: | --- | ---: | ---: |
| 1 | finds the quiet scans, and dates them | 215, of which 145 sift | 4.7 |
| 2 | reads the calendar | 26 | 5.3 |
| 3 | looks for later scans, and bags | 38 | 7.0 |
| 4 | follows bags into trailers | 6 | 3.5 |
| 5 | reads the calendar again, and containers' scans | 17 | 0.7 |
| 6, 7 | judge the sightings | 5 | 0.1 |
| 8 | finds the booking | 47 | 1.4 |
| 9 | finds the customer's level | 12 | 1.3 answers |

So a shard of the full size needs 200 s of one such core, and sends 12 million rows. The sift is cheaper there, where four programs share sketches, and idle workers already help with it.
The engines take about 47 µs for each quiet scan, in some 25 tables, and no table has a tenth of that. **The limit** for a row that enters a table is a few cache misses, about 0.2 µs, so 5 µs for a quiet scan.

**The analysts' programs are small beside it.** The first 1,500 together took 160 ns a fact, and the largest 29. `skipped_step` takes 65, where it is drawn. What that driver cannot show is the exchange: `losses_by_period` sent each lost parcel to the shard of its period, which is one shard for a window of a day.

## Options for more cores

| design | gains | why, or why not |
| --- | --- | --- |
| **A program's stages at once** | up to 2.5 for the alert's engines, by the table, and nothing for a program of one stage | Chosen. Stages already share no state, so no plan, checkpoint or message changes |
| [Slices by key](alternatives/slices-by-key.md), within a stage | any program whose rows share a key | Not built. Each slice needs its own tables, watches of keys and checkpoint, and a share must name its slice. After the changes here the benchmark's largest single stage is the alert's first |
| The stage as the unit of the run queue | the same as the first, with no join after each slice | The queue, the read window and the guard all count by program |

`Workers.fork` lets a task start tasks. They go to the pool that the phases use, and the caller takes back those that no thread has begun. So a fork finds helpers only where workers are idle, and needs no signal for that.
It happens only if two stages have work left or 4 KiB of input. The guard's accounts, the program's pages and its list of output now have locks.

**The check for races missed a dropped lock three times.** In virtual time a stage ends before the next hears of it, so only one fork happened in a whole run. Fake workers now always fork, and `ManyCoresTest` has a program whose first two stages both derive from each scan.

## Less work for a row

| change | why |
| --- | --- |
| A need that comes from a table remembers its pattern (`NeedPattern`, `NeedUnion`) | Each of the alert's rows has five parts or more. Taking them apart, merging and packing them again was 22% of the engines |
| A row first watches the wait that seems to end last | It woke at 24, 28, 30 and 34 hours, and all its waits were computed each time |
| An empty arrangement is not searched, and a search decodes only the columns that it reads | Half of the alert's searches are in streams of late facts |
| Shards send shares of a count in every layout | That was done only where a program's local work is on the shards, though it has nothing to do with local work |

The first three were not timed apart. Together they took the engines from 1.74 times the sift's samples to 1.40, with equal answers. In three alternating runs on 5.6 million facts, the whole alert took 536, 627 and 588 ns a fact before, and 522, 532 and 494 after, on a busy machine.

## On real fleets

```sh
bench --seed 21 --depots 7 --shards 2 --office --programs alert --analysts 0 --backfill 1 --warmup 1 --seconds 4 --sample 200 --up=--tally-heap=8g
```

That is 26 million facts. Two builds of 9a2cb87a2 ran in turn on 32 quiet cores, three times each, one with 34ce7298a reverted. Each ran two fleets at once, on 12 cores each, and one of those had a temporary switch that forbade forks. Each run checked 97 to 99 answers, and all were right.

| | from the deploy to live, s | the tally nodes' CPU until then, s |
| --- | --- | --- |
| neither | 23.7, 23.2, 18.7 | 136, 126, 107 |
| stages at once | 23.2, 21.8, 18.7 | 138, 126, 109 |
| less work for a row | 21.6, 20.8, 19.3 | 118, 117, 109 |
| both | 21.3, 19.8, 18.3 | 125, 117, 107 |

**At this size both gains are small, and within the spread between runs.** Forks took off 0 to 1.4 s beside the fleet that ran at the same time, for up to 6% more CPU. These fleets keep nine of their 12 cores busy, mostly with rows and cold code, so few workers idle. The gain of 2.5 above is arithmetic, and no run here shows it.

Four programs of `losses_by_period` over 13 million facts, on the other 8 cores, were live after 8.8, 9.9 and 8.4 s without shares, and 8.8, 8.6 and 7.9 s with them. That is no measurable gain either, and they had no answers to check yet. In the driver, six such programs sent 4.5 rows for 1,000 facts before. Eleven, on other traffic, sent under 0.01 after.

## What stands in the way

- **The alert's first stage,** with a third of the engines' work and what is left of the sift, still has one core.
- **A program of one stage gains nothing.** Of the unseen broad shapes, `wanderers` and `dwell_percentile` take over 300 ns a fact in their backfill, since they hand their engines a quarter and a twentieth of all facts. That is 160 s or more at the full size. They need slices by key.
- **A candidate that waits for its own depot falls due by the depot that is furthest.** While a large depot is behind, its candidates reach the engine before their witnesses, and each is searched for alone at its verdict. Such verdicts were 28% of the programs' samples in the rehearsal, and we infer that cause. A second cursor for the depots that lag would have to start again whenever one joins or leaves them.
- **Five of the alert's 17 sets only repeat the set before them.** Without them its engines would take about 6% less, by arithmetic. That was not built.
