# K17: plans were outside every quota of memory

**How it showed.** By reading and by measuring only. A source of 242 characters had a plan of 20 KB, which the catalog counted as 400, and decoded plans took two to three times their length. So one analyst's share of the catalog could take hundreds of MiB at each tally node.

**Cause.** The catalog's limit is there to fit a message, and does not follow the heap.

**Fix.** `PlanRoom` refuses an analyst's deploy or replacement once the plans would take too much of the heap. A program that is stopped for its memory is now also freed at once (X4).

**Test.** `PlanRoomTest`.

**Cost.** With 1 GiB of heap, one name has room for about 8,000 ordinary programs, and then gets 409.

**Still open.** Deploys and questions that are under way together are not counted against each other. The watchdog still misses a fast step and a restore. No input that ends a node in those ways is known, so there is no test of them.

## Attempts to break it
By reading, one analyst's 192 questions could hold plans of 2 MiB each. Questions now have a share of the heap of their own, and get 503 beyond it (`PlanRoomTest`).
