# A stand-in put both twins of a shard on one machine

**Found by** a tester of the operator's tools.

**How it showed.** t0 and t2 ran on one host, and the shard on t0 and t1. t1 was down for 45 s, so t2 took its place, and t1 gave its copy up. When that one host later lost its disk, `missing` had lost its state, and could not be resumed since facts had expired.

**Cause.** Only the commands knew of hosts. `Understudy` offered any node that did not run the shard.

**Fix.** A node does not stand in if its configuration has the other twin on its own host, unless the silent twin is there too.

**Test.** `StandInMachineTest`, with a mutant.

**Cost.** If the only free node is on the other twin's host, the shard has one twin until the silent one returns or is moved.
A node reads its configuration again for this, since a tester of the fix moved a twin to the host of a running node. That part has no test in the repository.

**Tried by a tester.** The first case now holds, and a node still stood in for a silent twin on its own host. When a twin was moved to the host of an idle node that was not restarted, that node stood in for the other twin, and both were on one host. The output of `move-node` did not ask for that restart.

**Tried by a tester.** Now that a node reads the configuration afresh, an idle node no longer stood in beside a twin that had been moved to its host.
