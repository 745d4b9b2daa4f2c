# A move that kept a dead twin did not end (open)

**Found by** the promise check, in `roster-expiry` with seed 1029.

**How it showed.** Of three tally nodes, one twin was killed, and the shard was then moved to the free node and the dead one. The move did not end until the dead node was back, and no node took its place. The shard ran on two live nodes throughout, and no answer was late or wrong.

**Cause.** Only a node that does not run the shard stands in, and the one that is leaving still runs it. That is as at 08e68a77.

**State.** It was found in the last half hour of the work, and no fix was tried. A leaving twin could change places with a silent one, as it does when that node is removed. Until then, move the shard again, to live nodes.

**Test.** `MoveOntoDeadTwinTest`, which is marked as a known bug.
