# A planned removal could take a shard's last copy

**How it showed.** `remove-node` was run on a node that served. If that node then fell silent for 20 s, the command [had it released](a-removal-and-a-write-off-waited-for-each-other.md) and removed, ended its process, and said that its data could be deleted. It did so even if no other twin of the shard had a copy, as after the loss of the other twin's disk (G4).

**Found by** reading. A test against played nodes confirmed it.

**Cause.** The fleet cannot tell a node that is destroyed from one that is cut off, so it takes a removal for the operator's word that a silent node is lost. But this operator had said nothing of the kind.

**Fix.** If the node replied when the command began, it is released and removed only once every shard has a `current` twin on another node. That other node must be `whole` too, for every shard, since a stand-in may have taken this one's place before the command began, as a second tester showed. And a tester of the first fix lost the last copy in three ways, since a twin with nothing is `current` while the depots are silent or refuse it. The command says what it waits for. To give the node up, run it again while the node does not reply.

**Why the fleet itself does not refuse.** If both twins are destroyed, their stand-ins wait until every tally node has said that it has no copy, and only the removal ends that wait. Nor can the fleet ask for a twin that is `whole`, since none becomes so while a site is destroyed.

**Test.** `RemovalOfLastCopyIT`.

**Cost.** A removal of a running node waits while any shard has no twin on another node that is whole, as may be while a site is silent.

**Tried by a tester.** With facts expired and the other twin's disk lost, a node that was paused during its removal was kept, and every alert came. But `current` proved too weak a sign. A twin that had nothing said so, and the last copy was given up, in three cases: while programs kept being added, after an earlier write-off, and while the depots were cut off too. That is what the demand for `whole` mends.

**Tried by a tester.** With the demand for `whole`, the node was kept in those three cases, and when the command was interrupted and run again. Ordinary removals ended, also after a restart of every tally node, during a depot's holiday, and with a retired depot off. But if a stand-in had taken the node's place before the command began, the command did not know that the node had run the shard, and gave the last copy up in all three cases.
It now asks for `whole` of every shard, and with that the tester's case held.
