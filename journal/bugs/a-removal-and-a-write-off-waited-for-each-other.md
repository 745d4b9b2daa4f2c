# A removal and a write-off waited for each other

**How it showed.** A site and a tally node were destroyed together. `remove-node` began to move that node's shard, and never returned. The write-off got 503, since the node was silent. Every fleet-wide answer waited.

**Found by** a tester of the operator's tools.

**Cause.** A move ends only once its new twins have heard every depot. A node that is leaving a shard could not be removed, and no other node offers to replace a twin that is leaving.

**Fix.** A removal first releases the node from the shards that it is leaving (`Change.ReleaseTwin`), if it has been silent for 20 s and another twin of the shard is heard. That is the time after which any other twin is replaced, and can then be removed. The other twins of the move stay as they are.
`remove-node` asks for that every ten seconds while the node does not reply, and no longer waits for moves that do not concern it.

**Test.** `LostLeavingTwinTest`, with a mutant. `LostInAMoveIT` runs the command and the call on real processes.

**Cost.** There is one more kind of change, which is not made while a voter runs an older build. A dead node can now be removed before its shard has two good twins again, as it always could once a stand-in had taken its place.

**Tried by a tester.** On real processes, a leaving node and a site were destroyed together: the removal and the write-off went through, and every alert was right at each node. The two still waited for each other when the lost node was being given the shard, in a fleet with no other node to stand in. Moving the shard back by hand ended that.

## A lost node that was being given a shard

**How it showed.** A fleet of two tally nodes got a third, which was destroyed with a site while a shard was moving to it. The two commands still waited for each other.

**Found by** a tester of the fix above.

**Cause.** Only a twin that was leaving could be released, and only a node with no twin of the shard offers to stand in. There was none.

**Fix.** The removal first puts the next twin of the shard in the lost one's place, which undoes that half of the move, and then releases it. A lost twin of a shard that is not moving always gets a stand-in, since a removal needs two other nodes that serve.
A removal that has released the node from some shards, but cannot end yet, gets 503 and no longer 409, which would say that nothing was done.

**Test.** `LostLeavingTwinTest`, with a mutant, and `LostInAMoveIT`.

**A relative.** A restored site waits for every twin, and no node stands in for one that is leaving. We left that wait, since that twin may have seen more of the log than the others. The site's health names the node, and its removal ends the wait (`RestoredSiteTest`).

**Tried by a tester.** With a site and the node that was being given a shard both destroyed, `remove-node` ended in 27 s and the write-off followed. Both remaining nodes then had the right 60 alerts.
