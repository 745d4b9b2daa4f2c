# The target of 3,000 programs is reported as missed, and this is where the time goes

We ran [the real-time benchmark](the-benchmark-runs-in-real-time.md) on separate machines while lanes and arrangements were being built.
The results are in docs/performance.md as of 93bcd7a8, and [later runs](five-runs-at-the-full-size.md) went further. The shares below are of one thread, from 12 s of Java Flight Recorder samples.

## With 3,011 programs at 600 depots, the normal lane reads seals (1cf4bc51)

| where | what it did |
| --- | --- |
| a normal twin, 90% busy | 64% applying seals. Each depot's seal lists every program that is behind, and nearly all were |
| the hub's normal feed, 97% busy | 30% in programs' own engines, 28% in extracts, and 23% saving those engines |
| the other depots | all of their machines' CPU, at 35 depots to 8 cores |

Even programs with no state fell eleven minutes behind. When 3,000 such programs ran without the others, all were live within 84 s and stayed so at five times the rate.
So the number of programs is not the limit. Many backfills at once are.

The critical lane did its backfill in 429 s, against 246 s on a calm fleet, but its wait was then over a second. Lanes have their own threads, and nothing gives those threads
a busy machine's CPU first. We take that for the cause, but did not test it. The 22 suspended programs kept state at the hub, 37 to 58 MiB each in those that we looked at, of 1,228 MiB for all.

## At 60 depots, backfills duplicate and wait for one another (d6c9fcb9)

- Programs that were deployed one after another, with ever longer windows, each ordered an arrangement. The twin had 12 of them and 13.9 GB of live heap for 204 million facts, and spent 70% of its thread appending rows.
  The longest stood still for seven minutes, and then moved 20 hours a minute.
- Programs that read all history moved 0.8 hours a minute meanwhile, and shorter ones that shared their pass waited with them.
- Most of the 32 million answers delivered were those of `reached` from before its start, which nobody had asked for.

## The backfill of `missing` is as fast as the hub's one thread (d6c9fcb9)

Each of eight twins has its own flow, and each flow parses all of the hub's 217 million facts. That thread was 94% busy, a twin 59%, and an ordinary depot 10%.
Rebuilding entries of the older format took 38% of it, and locating the columns of other shards' facts 18%. With both mended, the backfill went from 5.0 to 5.9 hours of facts a minute, though in different runs.
What is left would need one pass for all twins.

## Two defects that only a large fleet showed

**An upgrade set every owner's store aside.** A checkpoint that the new planner could not read was taken for a damaged store, log and all. The replicas saved the facts.
An unreadable checkpoint is now dropped and derived again.

**A twin's copy broke off after six seconds, three times of three.** That is how long a borrower waits for one piece. The lender had dropped 26 hours of rows, piece by piece, and RocksDB reads
singly deleted values until it has compacted them. In a test from the page cache, a scan past 1 GB of them took 264 ms, and past deleted ranges 6 ms. Pieces are now deleted in ranges.
That is the likely cause, and not a proven one: in the next trial the twin of `missing` did not ask for a copy at all, and read the depots' logs again.

## A wrong guess

We expected the loading of the hub to take more than half an hour. It took 14 minutes, at 254,000 facts a second, with two restarts on the way. The other depots took nine, each machine loading its own.
