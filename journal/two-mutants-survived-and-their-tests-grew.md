# Two mutants survived, and their tests grew with the heap and the program

Both survived after changes that touched neither the mutated line nor its test. So did the later ones, which follow them here.

## A lone engine keeps the room that a wide entry made it take

**Wrong guess.** The scheduler of a site's line had changed the timing of the feed.

**Cause.** `WideEntryTest` gives a depot 1% of the heap, and that is the real heap of the test's JVM. `bin/test` had raised it from 3 to 8 GiB for the mutants on a large machine. The 45 programs then fitted without giving anything back.

| Heap | Programs | Suspended with the mutant | Without it |
|---|---|---|---|
| 2 GiB | 45 | 27 | 0 |
| 2 GiB | 120 | 102 | 0 |
| 8 GiB | 45 | 0 | 0 |

**Decision.** The test deploys 45 programs for each 3 GiB of heap, and never fewer than 45. At 8 GiB it catches the mutant again.
A heap size given to the depot, as a tally node has one, would keep the test's cost fixed. That changes the product, and was not tried.

## A run gets no more copies of relations than a written program

**Wrong guess.** With the division of versions deleted, `PushValueTests.applyToRun` was needless.

**Cause.** The test's program, twice a recursion, no longer needs more than 64 copies. Larger ones do:

| Program | With the mutant | Without it |
|---|---|---|
| The recursion 4 times, as a run with a start and an end | refused | planned |
| 8 times, as such a run | refused | planned |
| 16 times | too complex | too complex |
| 70 relations with one test each, from the beginning | refused | planned |

**Decision.** The code stays. `PlansOfChangesTest` has the first and the last of these too, and the mutant names both.

## A stage takes a cut before its requests for links are answered

**Cause.** The test needed a race, and with 6 links and 1 ms a message the mutant no longer loses it. Which change moved the timing was not traced.

| Links for each shard | A message takes | With the mutant | Without it |
|---|---|---|---|
| 6 | 1 ms | passes | passes |
| 6 | 20, 100, or 1 to 60 ms | an answer after its progress | passes |
| 30 | 1 ms | an answer after its progress | passes |

**Decision.** The old case stays. A second one in `FetchedLinksTest` has 30 links and 20 ms, either of which is enough. The mutant names that and a test of `LinkGateTest`, which depends on no timing.

## Needs are derived before equal variables are made one

**Cause.** `Bounds` now drops a bound that only adds to another, so `u = t, t + n <= u` no longer shows the fault. With the earlier `Bounds`, the mutant fails that program in 22 of 40 seeds, and with today's in none.

**Decision.** The mutant still gives false answers. Of 11 other inequalities, two show it, each in 17 of 40 seeds: `t + t + n <= u + u` and `t + n <= u + u - t`. `ComputedWaitsTest` has both beside the old one. Without the mutant all 12 pass.
