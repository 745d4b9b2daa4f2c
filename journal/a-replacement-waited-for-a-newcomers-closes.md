# A replacement waited for closes that a newcomer had never made

**How it showed.** In seed 2021052 of the simulator, with `-Dtallymark.replacing=100`, a replacement got 503 for as long as it was asked for, in a fleet that had healed.

**Cause.** A tally node that has restarted asks every depot where its log ends, and vouches for a program once that has come so far again. A sponsor had logged a newcomer at 14 and had then closed through 23, and the catalog admitted the newcomer only after the node had asked.
A depot that a cut does not name counts as closed as far as the slowest. So the node waited for a `progress` through 23, which could not come until the newcomer had closed that far.

**Fix.** `RestartRecovery` takes such a newcomer as closed through the time at which it joined. No earlier subscriber can have come further, since none had anything of it (I7).

**Test.** `NewcomerAfterRestartTest`, which also shows that a replacement still cannot begin below an answer, and a mutant.

**Cost.** None.
