# A seal names programs in groups, and repeats no list that the twin has

[At the full size](what-the-full-size-showed.md) a twin spent 64% of its thread reading seals. Each listed every program that was behind: some 2,000 programs at 600 depots, every second.

## How we measured

`FleetCosts examples/northgate 600 3000` runs the production twins and depots in virtual time, with the benchmark's programs and hardly any facts. It holds the backfills' data back, so that most programs stay behind.
The figures are one twin's CPU time for a second of the fleet, from single runs on a busy machine. They include checkpoints. Virtual time stands still while a twin works, so its own spacing of costly cuts is not in them.

| ms a second | depots | shards | most are behind | all are live |
| --- | ---: | ---: | ---: | ---: |
| before | 60 | 1 | 567 | 27 |
| programs in groups | 60 | 1 | 207 | 23 |
| and history's cuts spaced by their size | 600 | 1 | 315 | 43 |
| and a cut applied once for each value | 600 | 1 | 136 | 34 |
| and cheaper reviews of cohorts | 600 | 2 | 88 | 56 |

We did not run the old code at 600 depots. An ordinary depot's feed takes about 0.1 ms a second. While 500 programs a second are deployed, the twin takes 650 ms a second. Ten replacements a minute add about 10 ms.

## What we chose

- **`Coverage` has groups.** Its `Grouping` says who is in which, and is shared from seal to seal. Moving a group costs nothing for each member.
- **A list is left out once it is acknowledged** (`ClaimCodec`). Seals take effect in order, so a twin that has acknowledged one has every list that has not changed since.
- **A program that needs a backfill stays at the log's start.** Depots used to move each to its first entry, which gave every look-back a place of its own.
- **Programs that are in the same group at every depot share a cut** (`DepotCuts`). They are sorted again only at a depot that has regrouped. `Mostly` carries the sharing on to the engines and the statements.

## What we did not build

- **Sets as numbered messages of the flow.** Data takes effect as it arrives, and seals only in order. The twin would have had to keep each version of a set until a seal named it. The acknowledgement already says all that is needed.
- **Groups that the twin orders, with one cut for each cohort.** That is the cheapest. But a program that concerns one depot would wait for the hub's pass, against I5, and cuts could go back when cohorts form.

## Wrong guesses

We took the seals for the whole cost. Once they were cheap, each cut still asked every program that was behind whether it had work, and each cohort weighed all its members twenty times a second. Those were most of what was left.

The first version halted every tally node of the large fleet. The quick test for "this set is exactly one group" ran off its array when the set began in the middle of a group of the same size.
The simulator's cohorts have a few programs, and never had that shape. `CoverageTest` now tries every grouping of four programs with every set.
