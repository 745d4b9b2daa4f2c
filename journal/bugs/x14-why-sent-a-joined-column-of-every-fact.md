# X14 again: `why` sent a joined column of every fact

**Found by** an independent, model-written attempt to break [the first fix](x14-why-sent-whole-facts-off-site.md).

**How it showed.** An hourly count by region sent only each depot's shares. Asking why it was not 5 sent all 5,000 customers.

**Cause.** A probe is made of parts of the program's rules, and is planned anew. Wherever the planner saw those parts otherwise, more left, and nothing noticed.

| the probe | what the planner did | now |
| --- | --- | --- |
| spelled a tick as a range, or as `bucket(h, 1h) = h` | saw no period, and so made no shares | it says `h = bucket(h, 1h)` |
| did not ask for a tested count's value | took it for a threshold, whose members travel | it keeps the value wherever the program waits for it |
| left its place to the estimate | could move a depot's own work to the shards | it works where the program does |

**Fix of the kind.** `SentValues` reads from a plan which columns leave, and through which functions, folds and tests. Every probe is held against the program's plan.
If it would send more, a trial first takes 51 rows of each such relation from each depot. With over 50 in all, the probe does not run: the verdict is refused, or the tree is `incomplete`. This check found the second row of the table.

**What we dropped.** Refusing every such probe would refuse rows with three candidates. Cutting the probe's own rows short would make its negations wrong.

**What remains.** The check compares columns, not conditions on rows. A probe keeps the program's comparisons, and only its negations and tests of aggregates count here.

**Test.** `WhyOfACountByRegionTest`. Six of its cases leaked before the fix.

**Cost.** One more run for a probe that sends more than its program. Not timed.
