# A runaway is known by proportion

## The problem
The first leash had two fixed limits for each program: steps without a rest, and a share of the heap.
We ran the programs of `RunawayIT` against it on real processes: 2 depots (256 MiB), 2 tally nodes
(512 MiB), 2 shards, 4,002 scans, default quotas, `missing` beside them and closes ten times a second,
for 12 s (25 s where marked). One run each, on a shared machine with a load of about 30 on 32 cores.
"Wait" is the worst time from a close to `missing`'s progress.

| program | before | after |
| --- | --- | --- |
| all eleven at once | both tally nodes dead; a close took 2.5 s | nobody dead, all suspended in 25 s; close 0.66 s, wait 0.46 s |
| `tick(1ms)` from 0 | both tally nodes dead | suspended; wait 0.54 s |
| a 1 MiB symbol times a range | both tally nodes dead | suspended; wait 0.45 s |
| a huge range with no output, at a depot | a close took 1.5 s | close 0.04 s |
| a cross product (16 million answers) | `missing` stuck for all 12 s | wait 1.4 s; not yet suspended after 25 s |
| ten silent runaways on shards, then a restart | 503 after 45 s | 200 after 6 s |

The other seven (four endless recursions, a range with output, doubling strings and a static-only
recursion) were already suspended when alone. We had expected each to do harm by itself.

## The choices (reasoned, except where there is a figure)
- **What to count.** A fixed total ends every program in time, and every large backfill at once. A
  limit for each rest misses a cross product, which rests between batches. CPU time does not replay
  from a seed. So each input earns 50,000 steps and 1 KiB of output, and the quota bounds the debt.
  Savings are capped by the size of the state, since one close may release all of it. `reached` at
  55,560 facts/s, and `heavy`, which wants more than a core and fell 56 s behind, were not suspended
  (`bench --depots 4`, 40 s and 30 s, all answers right; `missing` beside `heavy` had a p99 of 56 ms).
- **Whom to stop for memory.** One pool for the node. Stopping the largest would take `missing` before
  ten runaways that are each smaller, so the first to go is the one whose input explains its size least.
- **An outage is no runaway.** Witnesses pile up while a depot is silent, and that alone suspended
  `missing` (`IsolationTest`, which failed first). From 60% of the pool a large program is held at the
  depots that are ahead. This costs its other regions' answers for the time being. Spilling would not.
- **Long symbols** cost one step to send or compare, so one slice could make gigabytes. They now cost by length.
- **A flood** shares one outbox with everybody's answers. A program that sends much gets no slice while
  a receiver is still reading, so the queue ahead of the others stays short.
- **A checkpoint** waits 20 s for a program that strains, then leaves it out. After a restart it starts
  afresh, and the twin asks the other shards for everything again, which to the other programs is a repeat.
- **Resuming** could restart only the twin that had stopped, but that twin has dropped what the other
  shards sent meanwhile. Instead the catalog gives the program a new id: to depots and twins it is one
  program removed and another added, which they already do right. Only the answers know the two as one,
  and they already drop repeats. The price is a backfill, at the healthy twin too.
- **Meters** are asked for, as `waiting` is, so no seal carries them. The exception is a depot's count
  of undefined results, which is in its seal only for programs that have any.
- **Freeing an outbox.** Positions must stay, so a removed program's tuples are replaced by a gap that
  names the catalog's version. Without it, a receiver with an old catalog would read absence as fact.

## What is left
- Earned credit delays the verdict: a runaway that has been given 100,000 tuples may take 5 billion
  steps more. It gets only its turn meanwhile, but that is half a thread.
- Finding the depots of one need cannot pause, and is bounded only at 100 million steps.
- A twin's restore works out the static relations in one go. That ends, as it did before, but may take
  as long as the work quota. A depot replays its log instead if that work was large.
