# Aggregates are folded as their rows come, and every fold has a partial form

**Problem.** A count kept every row of its window in a tree, and read them all at the close. Only counts and whole sums were
split among the depots, so a `max`, a `mean` or a sliding count sent one tuple for each fact. We saw it by printing the plans of 27 natural programs.

**Options for the running total** (reasoned).

1. A fourth kind of step. It would show in the plan, but some twenty places switch on the kind of a step.
2. Let the engine recognise a `Decide` whose aggregate ranges over one table by equality. The plan, the need and the seal stay as they are.

**Chosen: 2** (`RunningAggregate`). A row is still held until it is complete, to tell a repeat, but that is its own close and not the window's.
A rank that is only compared with constants stops taking members once it has reached them.

**Options for an exact partial mean** (reasoned). Rounded partial sums would make the answer depend on which depot saw which fact.

1. Split each term into integer limbs, in rules. That takes three or four aggregates on each side, works for whole numbers only, and overflows silently after 2^31 rows.
2. Send the exact sum as a symbol. It works for every float, and is one small tuple for each depot and group.

**Chosen: 2.** `SplitMeans` makes a mean a sum and a count, which is how it is defined. While rows come, a float sum is held as a few floats whose exact total it is.
A window of several ticks is divided into panes of one tick (`AlignWindows`), so depots send one number for each pane.

**Measured** with one depot's engine and one shard's: 2 million scans over 2.2 hours, closed each second. Memory is the engines' own peak figure.
CPU is the thread's time, in one run each on a busy machine.

| program | memory before, MB | after | tuples sent before | after | CPU before, s | after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| scans in each region and hour | 66.6 | under 0.01 | 5 | 5 | 6.0 | 2.0 |
| at least 200 parcels in 4 hours | 32.5 | 0.01 | 1 | 1 | 2.2 | 0.9 |
| greatest lateness in each hour | 37.8 | under 0.01 | 2,000,000 | 2 | 2.3 | 1.4 |
| mean lateness by route and hour | 59.4 | 0.04 | 2,000,192 | 448 | 4.8 | 2.7 |
| count by route, over an hour, every 10 minutes | 45.0 | 0.04 | 2,000,000 | 832 | 2.8 | 2.1 |
| distinct parcels in a day | 14.5 | **17.1** | 0 | 0 | 1.3 | 1.1 |

**A wrong guess.** I expected the busiest depot's count to shrink too. It counts distinct parcels, so it must remember each one until the day is over.
Its rows are now in a hash set and not in a tree, which is a little faster and a little larger.
