# A node with no room stood in, and its shard kept one copy

**Found by** [the fifth run at the full size](../where-the-time-goes-at-the-full-size.md), when a tally node's machine was replaced.

**How it showed.** `t5` was away for 50 s, and `t6` took its place in shard 2. It had 12 GB free, and the shard took 21. It copied the critical lane, and then logged "the disk has no room for a copy of shard 2 (normal)" every 18 s.
`t5` came back with an empty disk, erased what it had begun to copy, and ran no twin. Every health was 200, with no warning.

**Cause.** `TwinStandby` knew only silence. A node that cannot carry its twin greets the others, so nothing ended its place, whether a stand-in, a move or a resharding had put it there.

**Fix.** Every 2 s each node tells the others a `TwinCondition` for each of its twins: whether it is good, what it takes, its room, and what hinders it.

| the twin | gives way, after the same 20 s or more, to a node |
| --- | --- |
| is silent | on whose disk the shard fits, beside the copies that it has yet to make, and leaves as much again free, from 64 to 512 MiB. One with twice that room comes 5 s sooner |
| has no room for its copy or its rows | that also has a sixteenth more room |
| has suspended a program alone | that has more heap for each twin, or more room if the disk is short |
| has begun three lives in a row without being good | on which it fits |

A twin that runs hands over as in a move, since it may be a copy of the critical lane. A leaving twin that is well takes its place back if no free node comes. The shard's nodes warn meanwhile, and `rebalance` and `remove-node` give such a node no further twin.

| option | why not |
| --- | --- |
| Replace any twin that is not good for some minutes | A copy of 21 GB, a silent depot and a backfill all look like that, and each replacement begins again |
| Let the unfit node give its place up | It cannot know that another would do better, and one that keeps dying cannot propose |
| Remember which nodes have failed, and back off | That is lost with each restart, which is one of the faults. Asking for more of what is lacking ends by itself |

**A wrong guess.** The first version took a shard's size from each twin's last word. A node with a full disk starts again and again, and its first word says 0 bytes, so a node with 64 KiB stood in. Only a good twin's word now lowers the size.

**Tests.** `UnfitTwinTest` has ten cases, and three mutants. Four older tests of a twin that is short of room or memory now make the free node as short, since it would take the twin.

**Cost.** About 40 bytes for each twin to each tally node every 2 s. A wrong guess costs one copy of the shard.
