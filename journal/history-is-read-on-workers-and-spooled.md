Partly replaced by [One spool reads a depot's history](one-spool-reads-all-history.md), which now does all reading of old entries.

# A depot reads its history on worker threads, and spools extracts for all twins

## The problem
[At the full size](five-runs-at-the-full-size.md) the hub's thread for the normal lane was 90 to 98% busy, and some cohorts gained only 16 hours of history in 35 minutes.
To be live in ten minutes, a hub of 200 million facts may spend 3 µs a fact on that thread.

We reproduced it with the hub and two ordinary depots of the 600, five hours of their real traffic (23.6 million facts), four shards, and all 3,011 programs deployed at once.
The thread took **217 CPU-seconds, or about 10 µs for each of the hub's facts.** In its first 150 s, cohorts had 39%, rows of arrangements 27%, and stateful parts 26%.
Reading the log alone was 20%, and testing guards 25%. Sharing a pass had depended on twins being near each other, and they were not: each forms its own cohorts, and starts them at its own moment.

## Options
- **Cohorts by the streams that their members read.** Not built. It makes more passes, and most programs read scans. It would not have helped `moved_while_held` either:
  we had thought that it needs only the few customs facts, but its plan sends every departure.
- **A larger cache in memory, and a stricter convoy.** Not built. The twins that are ahead would wait for the others, and the work would stay on one thread.
- **Workers with no sharing.** Not built. By our estimate eight twins with five cohorts each would cost 24 µs a fact, which six cores do not make up for.
- **Workers, and a spool on the disk.** Chosen. We had [rejected the disk](one-pass-serves-all-twins.md) because rows are as large as the log. So only extracts are spooled.

## What was built
`HistoryWorkers` are threads of the lane: one for each four million facts, up to six, and two fewer than the cores.

- **Extracts** are evaluated a segment at a time by an `ExtractJob`, for every shard, and for all the passes that will soon come by. `ExtractSpool` keeps the results in scratch pages.
  A cohort's flow only copies them out. This replaces the cohorts' convoy and duty cycle, at every depot. The spool is a cache, and what it drops is evaluated again.
- **Rows** are projected and compressed ahead of the twins by `RowPrefetch`, and left in memory as before.
- **Stateful parts** keep their engines on the lane's thread, since leashes and memory belong to it. `GuardPrefetch` reads the log and tests their guards for them.

The last two run only where there are several workers.

## Measured
Each row is one run on a very busy machine, so only the CPU means anything. It includes the deploys.

| | the lane's thread, CPU-s | workers, CPU-s |
| --- | ---: | ---: |
| before (8012a839), four shards | 217 | |
| after, four shards | 67 | 135 |
| after, eight shards | 92 | 144 |

**The total did not fall.** It moved to cores that were idle, and it hardly grows with the twins. We did not count passes directly.
Rows are about half of the workers' time, three to four times what one pass costs, and much of that is spent during the deploys, on arrangements that are soon replaced.
Over half of what is left on the lane's thread is the stateful parts' engines. Most of those read only hours of history, so this share should be smaller with 50 hours. That is an extrapolation.

## What the next full run showed
With eight shards, the ordinary depots' machines were full, and their lanes' threads spent 88% on replies from sixteen twins. Turns got 7%, and only turns start programs, eight at a time.
Each reply filled its flow again. By our reading, each few programs that were started or placed then cost a seal, and had the twin open its cohorts' flows again.
Now a reply that gives neither room nor new terms fills nothing. A burst of programs is started 20 ms at a time, and placed in one turn.
Seals that only show a backfill's progress are spaced by the size of the fleet: at 600 depots 1.9 s for a cohort and 1.3 s for rows, where they were 0.4 and 0.1. We could not measure this on one machine.

## Two defects on the way
**A program that the twin held got no cut.** A new program is first *placed* past the entries that it does not need, and a depot did not do that for a held one.
`skipped_step` was always busy with an arrangement's rows, so it never rested and was never released. That fits its standstill at the full size, but we did not reproduce it there. Placing now ignores holds.

**Guards of stateful parts saw rows without their added columns,** and could turn a fact away that they needed. `GuardIndex.findAll` now fills those in.
