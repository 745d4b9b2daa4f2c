# A sparse recursion fetches its links from their shards

**Problem.** A recursion that changes keys runs on one shard, its *home*. So one shard [held every packing by item](narrow-recursions-share-what-they-gather.md), and another by container. At the full size that was 23 GiB of files against 16, and the fullest shard held up all programs.
Yet the 145 such programs of the benchmark follow a tiny part of the 200 million links. The roofline is a quarter of the links on each of four shards, and traffic only for the links that are followed.

## Options

All but the last were reasoned, and not built.

| option | what stops it |
| --- | --- |
| Unroll some hops as joins by key, and send all links home if a tuple outlives them | One deep nesting, or one cycle, gives the program a private copy of the stream |
| The same, but plan the program again when that happens | It fails once facts have expired, and a question cannot be planned again. `missing_unless_contained` would have about twelve stages |
| Gather only the links between containers | Each program would compute that self-join, over the whole stream |
| Send the recursion's tuples round the shards | They can be far more than its links: [40,268 against 961 inputs](only-containers-scans-are-gathered.md) |
| Let a search of the store wait for another node | A program could not be saved while a shard is away |
| **The home requests keys, and the owners send their links. Chosen** | It is a cycle, so the home must find out when it has all |

## The design

`FetchLinks` replaces each gathered table by a received one. It adds a last stage, the *link stage*, which joins requests with the spread arrangement. That is an ordinary join, so a request also catches later links, and the usual analysis says when both can be forgotten.
A request carries no stamp and no need, or it would lend them to every derivation that uses its link.

**The link stage comes last, and not first.** It may forget a link only when no request can come, and that is just what a later stage's cut says. So only the home's cut needs something new.

**The rule.** The home takes a cut once its engine is at rest, and one twin of each shard has answered all its requests with all rows under that cut. By induction on a derivation, it then has every link that follows from the cut.
Twins say so in their statements, which already take effect only after all earlier tuples. Each gives a count of its own requests, and repeats the last count that it heard from each twin (`LinkReceipt`).

- **Counting answers fails.** The two home twins ask different sets, since they have different facts beyond the closes.
- **An acknowledgement for each key fails too.** It may come from one owner twin, and the cut from the other. A receipt and its cut must be one twin's (I3).

**New facts could keep the home asking for ever.** So while it waits it pins the cut, and its engine sets aside all tuples with later stamps. Those are finite, so the wait ends. We first meant to ignore requests by their stamps. That is wrong: a request that a late fact has made is not made again when an early one needs it.

**Drains,** as for questions, also cover facts beyond the closes. Receipts name the drains whose logs the twin has, so the home can settle that by itself, and those who drain are unchanged. **`held`** previews the stages again for each step along the links, up to 16.

## Where it applies

- The recursion starts from a narrow selection. In a plan that shares the store, it may also start from the survivors of a negation.
- Links are read only by joins, and the plan has no tick and no `offsite` limit.

Other recursions still gather. One that follows most links would otherwise keep a private copy of them, and send each twice more.

## Gain and cost

By [the census](what-a-full-size-node-holds.md), the two fullest nodes lose 7.5 and 7.7 GB, and every node gains 1.9 for its quarter by item. The quarter by container was there already. The fullest node appends 1.45 rows a fact, not 1.75. Those figures are extrapolated.

Each step along the links costs a round trip between shards, so a nesting of 240 takes 240. Such a program's progress comes one or two rounds of statements later. While both twins of any shard are away, it gives no answers that need no close either.

It was checked in 150 seeded runs whose programs fetch links, under all faults. They found that a program which was suspended in the same turn was still offered a cut. One more failed for a fault of the simulator, whose operator could not remove a stranded program while the catalog had no quorum.
