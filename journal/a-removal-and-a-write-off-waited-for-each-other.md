# A removal and a write-off waited for each other

**How it showed.** A site and a tally node were destroyed together. `remove-node` began to move that node's shard, and never returned. The write-off got 503, since the node was silent. Every fleet-wide answer waited.

**Found by** a tester of the operator's tools.

**Cause.** A move ends only once its new twins have heard every depot. A node that is leaving a shard could not be removed, and no other node offers to replace a twin that is leaving.

**Fix.** A removal first releases the node from the shards that it is leaving (`Change.ReleaseTwin`), if it has been silent for 20 s and another twin of the shard is heard. That is the time after which any other twin is replaced, and can then be removed. The other twins of the move stay as they are.
`remove-node` asks for that every ten seconds while the node does not reply, and no longer waits for moves that do not concern it.

**Test.** `LostLeavingTwinTest`, with a mutant. The command and the call were tried by hand on real processes.

**Cost.** There is one more kind of change, which is not made while a voter runs an older build. A dead node can now be removed before its shard has two good twins again, as it always could once a stand-in had taken its place.

**Tried by a tester.** On real processes, a leaving node and a site were destroyed together: the removal and the write-off went through, and every alert was right at each node. The two still waited for each other when the lost node was being given the shard, in a fleet with no other node to stand in. Moving the shard back by hand ended that.
