# N55: one busy program stopped every checkpoint

**Found by.** Runs at the full size, an independent, model-written test of the product's limits, and a model-written review of its design.

**How it showed.** During the complete alert's backfill a checkpoint waited 28 to 50 s with nothing written. Beside a join with no key no fact expired until that program was deleted. A restarted node was not `whole` for minutes, or said so with 46% of its state.
By reading: a checkpoint with over 256 MiB of postponed tuples could not be read, and a save that was put off kept every row that its program forgot.

**Cause.** An engine could be saved only at rest, and the pause that should bring it there let the depots' shared tuples through. `whole` waited for a new checkpoint, but excused any program that had worked for 5 s.

**Fix.** [A program is saved between any two rows](../a-program-is-saved-between-any-two-rows.md), and the pause is gone. A restored checkpoint counts, and `whole` compares the twins' progress.

**Tests.** `RunawayBesideExpiryTest`, `SaveAtWorkTest`, `WholeTest` and `OutboxTest`, with their mutants. The oracle's shards and `ArrangementsTest` now also restore engines in the middle of their work.
No test shows that a save which is put off finishes its open stage, or that a depot forgets a twin's word when it opens a flow.

**Cost.** Snapshots have three new kinds of record. A receipt has eight more bytes. Where a checkpoint is costly, a twin saves more often. `whole` can turn false with no fault.

**Regressions, mended.** The first limit on one row's work suspended a sound program, and a restart forgave a runaway that had been saved. `MemoryPoolTest` and `SavedRunawayTest` have those cases.
