# N53: a returning node ran out of memory at every start

**Found by.** An independent, model-written test of the product's limits. A model-written review found the finished batches.

**How it showed.** A node with 448 MiB missed 6.6 million parcels of a program with two stages. It ended with `OutOfMemoryError` 12 to 20 s after each start. Nodes that stood in for it ended in the same way.

**Cause.** The shards' credit left out every program that had worked for 5 s without a rest, and all that a pause held. Its limit was two million tuples, whatever the heap.
And while merges held all threads of the pool, each phase left a queued task that kept its batch.

**Fix.** `ShardCredit` counts the bytes that wait for every program that shards feed, against a tenth of the heap. What was under way beyond twice that is refused, and sent again. A finished phase drops its task.

All programs share those flows, so credit alone would let one slow program stop the others.

| option | verdict |
| --- | --- |
| A flow for each program | Not built: seals would multiply with programs (I6) |
| Leave the slow one out, and suspend it when its queue is too large | That was the old rule, and it suspends sound programs |
| No credit, and every queue on disk | Not built: each checkpoint would save the whole backlog again |
| **Credit, and the slow one's queue on disk. Chosen** | Beyond 2 MiB an engine packs its queue into pages, which spill as state does (`InputQueue`) |

A program is left out once it has kept the flows closed for half a second, or for 10 s at a twin that is reading what it missed. Once the disk has no room either, all wait for it again, unless it is in debt.
A twin that gives no credit ignores crowded outboxes to shards, or it would wait for itself.

**Tests.** `ReturningNodeTest`, `SlowReceiverTest`, `SaveAtWorkTest` and `PooledWorkersTest`, with their mutants. Credit alone did not pass the first: the flows' windows were larger than its heap, hence the refusal.

**Cost.** A packed tuple is written and read once more. We did not measure that apart. In the first case above the node is now `whole` after 71 s, in two runs on four shared cores, and its program then went on within 2 s of the other node's death.
It also let [a runaway of ticks](../a-program-is-saved-between-any-two-rows.md#what-it-broke) live, which is mended. An earlier crude patch had reported 13 s, by the old meaning of `whole`.
