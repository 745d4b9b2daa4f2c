# A seed's replay depended on the collector

**Found by** `SimulationTest.aSeedReplaysMessageForMessage`, which failed once.

**Cause.** Nodes read `Runtime.maxMemory` again and again, and a depot sends a share of it in its profile. Under the parallel collector, which the tests use, that figure changes as the spaces are resized.
We first looked for hash orders and weak caches, but 40 replays agreed, and only other JVM options, with another heap, gave another trace. The failure itself did not recur, so the cause is inferred.

**Fix.** `HeapSize` reads it once.
