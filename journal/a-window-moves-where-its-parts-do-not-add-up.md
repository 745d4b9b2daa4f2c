# A busy key's window moves, where its parts do not add up

**Problem.** A `count distinct` or a percentile over the window up to each scan read that whole window each time. [Blocks of time](a-sliding-window-adds-up-blocks-of-time.md) cannot serve them, since their totals do not add up.

| option | verdict |
| --- | --- |
| A sorted array for each block | Reasoned, not built. It serves a percentile in any order, at five times the memory. A count of different values needs each value's previous time, which no block knows |
| Reading the rows that leave, to take them off | Wrong: they may have been forgotten |
| **Keeping the last window's members, and moving it** | Chosen. One mechanism serves both, and reads each member once |

`MovingFold` keeps the members in order of time, and their values in a `MemberBag`. It moves both ways, so the order of the candidates affects only the cost.
Ready candidates had no order at all, since they came off a heap with equal keys. A decision with such a window now takes them in the order of their waits.

These are steps on about 60,000 facts in 30 hours, a tenth of them with one parcel's number, for a window of 9 h, and their growth for each fact from 6,000. Steps repeat exactly. Where both runs ended, their answers were equal.

| | before | after |
| --- | ---: | ---: |
| `count distinct` by parcel, `eval` | 6.0 million, ×4.5 | 0.86, ×0.9 |
| the same on the shards | 27.9, ×6.4 | 1.79, ×1.0 |
| by depot, `eval` | stopped at 76.3 | 0.94, ×0.8 |
| `percentile(95)` by parcel; by depot, `eval` | not run | 0.86, ×0.9; 0.94, ×0.8 |

**Its limit.** The windows of one aggregate take at most 32 MiB, which is about 150,000 different symbols or 350,000 numbers. A larger one is read row by row, as before.
With no limit, a percentile over a day for each ten minutes, which needs 32 KiB, could have outgrown its quota. That limit now yields to windows that crawl.

A `top`'s cutoff now moves in the same way, and [the join for its values skips blocks of time](a-join-on-a-value-skips-blocks-of-time.md).
