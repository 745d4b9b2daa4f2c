# A percentile is searched for, in a fixed amount of memory

**The problem.** A p95 had to be written by hand as two nested counts, which is quadratic in the group and was slow to compile.

| option | why not, or why |
| --- | --- |
| A sketch such as t-digest, merged from the depots | It sends least, but its result depends on the order of merging. Two twins would give different final answers |
| Collect the values, and sort them | A day's deliveries are a hundred million values. The sort is one step that cannot pause, on a thread that other programs share, and its array is outside the program's budget |
| **Read the group again, and narrow a histogram** | It is exact, takes 32 KiB, and pauses wherever the query can |

The first reading finds the count and the range, and keeps up to 4,096 values, so an ordinary group is read once. Each later reading takes 12 bits off the range.
By arithmetic, transit times of up to four hours in milliseconds take three readings in all, and no values take more than seven. I have not timed it on a large group.
Reading again is safe because a percentile is never a threshold: it is only decided over sealed rows.

The definition is the nearest rank, SQL's `percentile_disc`. The result is one of the values, so it has their type and needs no rounding.

The percentile rides in the aggregate's target, as a call that has the value of its first argument. A new field of `Aggregate` would have been plainer,
but a dozen passes build aggregates, and the form that depots are sent would have changed.
