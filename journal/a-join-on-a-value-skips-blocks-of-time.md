# A join on a value skips blocks of time

**Problem.** A `top` is a cutoff, and then a join for the rows that reach it. Over the window up to each scan, that join read the whole window for each scan, and so did the one for the witnesses of a `max`. Four times the scans of one parcel took 14 to 16 times the steps.

| option | verdict |
| --- | --- |
| The aggregate gives its values itself | Reasoned, not built. It serves no witnesses, and a decision has one result |
| The join becomes a part of the decision, whose window is final | Reasoned, not built. Lifetimes, placement and the hand-over of waits all take a decision's rest for comparisons |
| Keep the window's rows by value, as `MovingFold` does | It needs the candidates in order, and memory for each row |
| Trust a block once the cut covers it | A silent depot would then make a depot's own windows quadratic again, and a derived table has no simple time up to which it is whole |
| **Summarize blocks of time, and drop those that a new row could lie in** | Chosen. It needs no close, and serves any join that compares a row's value with a known one |

`ValueSearch` divides a busy key's time by fours, down to blocks of 24 rows. Each block has its 16 best different values and its worst, so a loop enters only those that may have what it seeks.
A table tells it the earliest clock among the rows that have come since it last asked (`watch`), and it drops the blocks from there on. Live rows are recent, so that costs a few blocks.

**Ties** were our first miss. `top(3) strlen(s)` has a third of the window at each value, and stayed quadratic. Where nothing but the value is used, a loop now skips the blocks whose values it has all given. For that the planner must test the value by its name (`ProjectInputs.byItsName`).
Ties among rows whose witnesses are shown are still all read, and so are those of a `top` with over 16 places.

| steps for each fact, with 3,200 scans of one parcel and a window of 9 h | before | after |
| --- | ---: | ---: |
| `top(3)`, in `eval` | 1,148 | 164 |
| the same on the shards | 5,678 | 208 |
| `bottom(3)` with a witness, on the shards | 5,681 | 496 |
| `max` with a witness, on the shards | 2,390 | 236 |

**Cost.** A loop counts its steps, and a key is busy after one of 512. Such a join is compiled twice. The blocks are a cache of about 30 bytes a row by our estimate, which is dropped beyond 32 MiB.
