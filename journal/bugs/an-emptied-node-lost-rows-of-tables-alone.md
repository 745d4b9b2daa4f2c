# An emptied node lost the rows that follow from tables alone

**Found by** seed 7410004 of the simulator, at 2a58139b0.

**How it showed.** One tally node never gave two rows that the five others had. Its disk had been emptied before the program's `start`.

**Cause.** Such rows wait for the start, and a node that copies its answers takes the waiting ones too. Since 30dd3b4c4 it left out those of a version that was overridden, and asked `VersionGate`, which knows only of successors. So every first version counted as overridden.

**Fix.** A row of tables alone is not put to the gate. `giveEarlyAnswers` already drops those of an overridden version.

**Test.** `CatchUpTest.aRowOfTablesAloneThatWaitsForTheStartReachesAnEmptiedNode`, with a mutant.

The seed now fails a later check: two versions derive one streamed row, and the nodes differ in its `version`. The guarantees allow that, and the simulator's `Comparison` does not. We did not change the checker.
