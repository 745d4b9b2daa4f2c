# A replacement waited for closes that a newcomer had never made

**Found by** the simulator, seed 2021052.

**How it showed.** In seed 2021052 of the simulator, with `-Dtallymark.replacing=100`, a replacement got 503 for as long as it was asked for, in a fleet that had healed.

**Cause.** A tally node that has restarted asks every depot where its log ends, and vouches for a program once that has come so far again. A sponsor had logged a newcomer at 14 and had then closed through 23, and the catalog admitted the newcomer only after the node had asked.
A depot that a cut does not name counts as closed as far as the slowest. So the node waited for a `progress` through 23, which could not come until the newcomer had closed that far.

**Fix.** `RestartRecovery` takes such a newcomer as closed through the time at which it joined. No earlier subscriber can have come further, since none had anything of it (I7).

**Test.** `NewcomerAfterRestartTest`, which also shows that a replacement still cannot begin below an answer, and a mutant.

**Cost.** None.

## Attempts to break it

The fix held against a second newcomer that never starts, and against a replacement below a `progress` that the newcomer had allowed since.

A relative did not, and gave **a replacement below a `progress` that had been delivered**. A newcomer can say where its log ends before its first close is committed. A tally node on an empty disk then took it to have closed nothing, and so took no subscriber to have come anywhere.
But `progress` had come as far as the time of joining without any word from the newcomer. If the newcomer's pair broke at that moment, the node's own `progress` stayed behind, and it accepted a replacement from 2 h after a subscriber had been told 5 h.

`RestartRecovery` now takes every newcomer as closed through the time at which it joined, and in the streams that had ended by then. `NewcomerWithEmptyLogTest` failed before, and has a mutant; the ended streams have no test.
The cost is a 503 for such a replacement until the newcomer has committed that close.
