# Rows past a suspension stayed at some nodes

**Found by** the simulator, seed 50610258, with no fault under way. **Open.**

**How it showed.** Three true rows had been delivered at one tally node, and three other nodes never had them.

**Cause.** The program lost its quotas, and so got a new run. One node heard of that later than the others, and still took rows of the old run. The new run was suspended before it had derived them again. Nodes compare the logs of a suspended program, and copy what they lack after 2 s. But it was replaced 0.4 s later, so it was no longer suspended. Each log that a change has asked counts as having all the rows that ran ahead, although the logs may differ.

| not built | against it |
| --- | --- |
| Go on comparing after the change | The rows would come below a progress that subscribers have had, and the node would not be whole while a peer is dead |
| Refuse the change until the logs' sums agree | A log that was copied after an expiry never has the same sum, and a shard that is not suspended goes on adding rows |
| Run the old rules again whenever the sums differ | It gives a runaway 100 times its quotas at the very edit that is to mend it |

The likely fix is for the change to have every node copy the others behind its fence.

**Test.** `NodesAgreeTest.onRowsThatStreamedJustBeforeASuspendedProgramWasReplaced`, which is marked as a known bug.
