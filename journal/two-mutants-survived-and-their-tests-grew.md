# Two mutants survived, and their tests grew with the heap and the program

Both survived after changes that touched neither the mutated line nor its test.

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
