# An expired answer may leave its name

## The problem
A node knows a repeat by looking its row up. If answers expire and their rows are forgotten, a repeat looks new. Most repeats carry the old stamp and can be told by that. But a row
with several derivations can come with a later one, from the slower twin or from a program that was resumed: `seen(p) :- scan{parcel: p}` derives `p` again at every scan.

## Options
Reasoned, not measured.

1. **Forget by stamp, and accept that.** A page would go out twice, a month apart.
2. **Keep every row's name for ever.** Right, but the disk of `missing` never levels off.
3. **Ask the analyzer.** Chosen. It knows when a row is *complete*, which is how the engine forgets it. `LastChance` turns that into the latest stamp that any derivation can have.
   Once that time has expired the name goes too. A row that nothing bounds keeps its name, and such a program's own state grows anyway.

## The rest
- Time is the program's `progress`, not a clock: all that is stamped earlier has arrived, so nothing can expire unseen by the node. It is the progress of 10 s before, so that a backfill
  does not leap past its own subscribers.
- A subscriber that may have missed something is told (`event: expired`). A 410 for an old cursor was the other choice, but it cannot reach one that falls behind on an open connection.
- A seal's id now carries its answer's stamp, mostly in one byte, so any node can say 410 without having kept anything.
- Evidence need not be tied to answers. Any later close covers a need, so old closes go and each depot's newest stays.
- A log is read through eight times in a retention period, instead of keeping an index by stamp. That costs no write for each answer, and one answer stamped far ahead blocks nothing.

## Measured
30 days of event time in 185 s, answers kept for 2 days: `bench --depots 4 --rate 20000 --speed 14400 --programs missing,late_per_route --watch 20 --up=--retain-answers=2d`. MiB, for both tally nodes together:

| day | 3 | 10 | 17 | 20 | 23 | 30 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| heap | 43 | 47 | 57 | 40 | 33 | 43 |
| disk | 7 | 25 | 43 | 52 | 11 | 29 |
| process | 373 | 399 | 441 | 452 | 488 | 491 |

The disk is mostly RocksDB's log, and falls when a memtable is flushed; the run saw only one such fall. The process grew until then. At a tenth of the rate no memtable filled, and
the disk seemed to grow steadily, to 7 MiB. So `AnswerExpiryTest` counts live keys instead, and requires those of the last five days to be within a tenth of the second five.
