# Steady changes kept a twin from being whole

**How it showed.** Programs were added, replaced and moved between lanes about once a second. A twin still said `"whole": false` 100 s after its copy, and its shard's move took as long to end (H3). In the simulator neither ever ended.

**Found by** [the promise check](checks-from-outside-a-third-time.md#after-the-last-fixes), in `moves` with seed 953. The second and third causes were found by reading.

**Causes.**

1. A twin counted as a copy only after a checkpoint that began at an instant when it had caught up. One begins every 10 s, and each new program put the twin behind again.
2. A twin of a lane with no programs stopped counting whenever the lane got one, until its next checkpoint. Each question did that to the background lane. The two twins save 5 s apart, so with a question every few seconds they never counted at the same time.
3. A twin that started from nothing waited for every program's backfill, also for those that were added meanwhile.

**Fix.**

1. The twin remembers that it has been whole, and any checkpoint that begins later counts. That is what happened already if no change came. It remembers only once a quorum has confirmed its node's catalog, since an emptied node catches up at once with a catalog that has no programs.
2. Questions do not end a lane's idleness. After the lane's first program, the twin saves as soon as it has caught up.
3. It waits for the programs that the confirmed catalog had when it began, and treats later ones as [any other twin does](../catching-up-does-not-wait-for-first-backfills.md).

**Tests.** `SteadyChangesTest`, of which six cases failed before, and a mutant. `moves` with seed 953 then had no finding on real processes.

**Cost.** One early checkpoint at both twins when the critical or the background lane gets its first program.

**Tried by a tester.** On real processes, programs were added, replaced, moved and removed and questions were asked about twice a second, with facts expiring, with a depot on holiday, and after a write-off. A twin's disk was emptied the moment that every node said `whole` after the loss of the other's, or after a move. In twenty such rounds no alert was lost or false, every node was whole within 16 s, and a twin that could reach no copy never said that it was.
