# A lagging voter let the last two stores go

**Found by** an independent, model-written reading of [an earlier fix](n44-waits-that-guard-a-last-copy.md). We then reproduced it on real processes.

**How it showed.** t2 was cut off while t0 and t1 took a program and a retention, and facts expired. Then t0 and t1 could not read a file for a while, and the cut ended.
t2 said `replayable`, so both set their stores aside. All five delivered answers were lost, and the program was suspended.

**Cause.** A voter judges by its own copy of the catalog. Without a quorum it cannot tell that the copy is old.

**Fix.** A tally node notes its catalog's version in `run/` (`CatalogMark`), and its health shows it as `catalog_version`. A voter's `replayable` counts only if that version is no older than the failing node's own.
A node that does not know its own keeps its store. Answers that the voter has missed under the same catalog can be derived again.
We decided against asking the depots for their versions, since they may have been cut off with the voter.

**A second find.** The rule that every site must serve had no test. The new one showed that a site without its replica passed, although it cannot send its log: the owner goes on reporting. The report must now say that the site takes facts.

**Cost.** A synced write of 16 bytes after changes of the catalog, on a thread of its own, for which nothing waits. So a node that is killed in the instant after a change may have noted only the version before.

**Tests.** `HealthProbeTest.aVoterThatMayHaveMissedAChangeDoesNotHaveAll`, `CatalogMarkTest` and `ReplayableTest`. On real processes, both stores are now kept and all five answers come back. With no cut and lasting errors, both are still set aside, and the fleet heals.
