# A busy key's sliding window adds up blocks of time

**Problem.** `n = count : { scan{depot: d, at: u}, t - 1h < u, u <= t }` for each scan read the whole window each time. We found that kind, and two more, with `ShapeCosts`.
It runs each shape of the cookbook and the benchmark as `eval` plans it and as a fleet of two shards does, with local work at the depots or on the shards, and with and without a start.
It counts steps on 6,000 facts and on 60,000 in the same 30 hours, a tenth of them with one parcel's number. Steps repeat exactly, so each figure is one run.

| steps a fact at 60,000, and their growth from 6,000 | before | after |
| --- | ---: | ---: |
| a parcel's count over 6 h, `eval` | 76, ×3.8 | 17, ×1.0 |
| the same, searched in the shards' store | 345, ×5.7 | 39, ×0.8 |
| a depot's count over 1 h | 194, ×6.3 | 41, ×1.3 |
| a route's sum or maximum over 6 h | 169, ×1.6 | 46, ×1.0 |
| a parcel's threshold of 4 in 6 h, on the shards | 93, ×5.1 | 26, ×1.6 |
| `late(w, _, _), n = top(10) m : late(w, p, m)`, `eval` | stopped at 16,796 | 9, ×1.0 |
| the same over each parcel's total, on the shards | 274, ×6.3 | 4, ×1.0 |

## The options for a window

1. **A running total that adds what enters and takes off what leaves.** It is the cheapest, but needs candidates in order of time, rows that may have been forgotten, and a fold that can subtract. Reasoned, not built.
2. **Remember totals for one cut.** With a close each second, each would still read the whole window once. Reasoned, not built.
3. **Remember the totals of aligned blocks, whose lengths are powers of four.** Chosen. A block inside a window whose need is met is final, so its total holds in any order and under any cut. It serves `count`, `sum`, `mean`, `min` and `max`, and is never saved.

`SlidingFold` reads a block whole if it has at most 24 members, and else divides it. A key gets blocks only once a window of over 96 has met an earlier one, so quiet keys pay nothing. The cache has at most 16 MiB for an aggregate, and drops its smallest blocks first.
Its keys are texts, since a symbol's word can pass to another.

**What failed.** At first a block was divided if it took over 32 steps. But a body that begins with another atom takes that many over any interval, so it was divided down to single milliseconds. The oracle's random programs, with tiny limits, ran out of memory on that.
Such a body still pays for that atom at each reading, which is a few times for each candidate.

## The two other kinds

**A threshold** met each full group again for each member that came out of order, as all do when a key's rows are loaded again. Now a full group's own row leaves its table.

**An atom that only names the groups,** such as `late(w, _, _)`, joined each of its rows with the whole group. `RepeatedJoins` skips a row if an earlier one with the same used columns is still in its table. A projection in the planner would do the same, but cost every such plan a table. It looks at a rule only after its first costly row: doing so at the start used up the budget of a rule with thirty thresholds.

## What still grows by pairs

- `count distinct`, percentiles and `top` over a sliding window, whose blocks cannot be added up.
- Rules that ask for pairs of one parcel's scans, such as `cloned_label`, and recursions over them.
- `skipped_step` and `depot_next_scan`, whose plans join pairs and then refute nearly all. `Narrowing` cannot help the first, since its witness also depends on the status of the row that it refutes.

`ShapeCostsTest` leaves five such shapes out by name. It looks at 600 and 6,000 facts, so it also misses pairs that cost little there, such as those of `double_scans`.
