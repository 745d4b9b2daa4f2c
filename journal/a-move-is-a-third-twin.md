# A move is a third twin

## The problem
The only way to move a twin was `ReplaceTwin`, made for a dead one. It stops the old twin and erases it at once, so the shard has one copy until the new one
has caught up. Two wrong guesses in a row left none, which cost only time until facts could expire.

## Options
Reasoned, not measured.

1. **Copy first, outside the placement, and then swap.** Depots would not feed the newcomer, nor keep their logs for it, so it would be old again at the swap.
2. **A table of moves in the catalog**, driven by the command. One more thing to store and spread, and a move stops when its command dies.
3. **List the old twin third.** Chosen. Twins agree on nothing, so three cost only traffic, and depots, outboxes and answers needed no change.

## What was chosen
`PlaceShard` puts the two wanted nodes first and keeps the others after them. Any of them proposes `SettleShard` when the first two say that they are *good*: caught up
with every depot and shard, with a checkpoint synced since. A silent depot does not count as heard here, though it does for `health`: it may be about to refuse the copy.

A node that no longer runs a shard keeps its checkpoint, and lends it, until the same two say the same. So a twin that is wrongly given up loses nothing either.

A node that copies has no twin to send heartbeats, and a long copy would have got it replaced after 20 s. It greets the others instead.

A new tally node calls all the others and keeps those connections, as a new depot does, so nobody has to learn its address.

## A move that did not end
On a machine at a load of over 150, a move had not ended after 66 s, with every node healthy. The new twin had been leaving that shard and had an old disk.
That was our first suspect, but the same steps end in the simulator. What does not end there is this: a twin rests fifty times as long as its last checkpoint
took, by the clock. A first checkpoint that begins before the twin has caught up does not count, and if it took 0.8 s, the one that counts is up to 80 s away.

Checkpoints are not logged, so for that run this is inferred. The copy came 4 s before the twin's turn and 8 s before progress was current. Expiry, which waits for every twin's
checkpoint, then stood still for a minute, and went on only to a point 70 s old. At a load of 70, the slowest of 52 checkpoints in the same scenario took 169 ms.

A twin that has caught up and is not yet good now saves at its next 10 s turn, whatever the last one cost. We did not let it save at once, since twins
would then pause together, nor count a thread's CPU time, since a large state has the same long rest.

## What it costs
A move lasts until the new twin's first checkpoint after catching up, which begins within 10 s, or up to a minute later while another twin of the shard is away. In 800 simulated runs 455 moves ended under faults, each with a checkpoint on both disks unless one had been destroyed.
Voters and the number of shards stay as founded, and a tally node cannot leave.
