# K17: plans were outside every quota of memory

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** By reading and by measuring only. A source of 242 characters had a plan of 20 KB, which the catalog counted as 400, and decoded plans took two to three times their length. So one analyst's share of the catalog could take hundreds of MiB at each tally node.

**Cause.** The catalog's limit is there to fit a message, and does not follow the heap.

**Fix.** `PlanRoom` refuses an analyst's deploy or replacement once the plans would take too much of the heap. A program that is stopped for its memory is now also freed at once (X4).

**Test.** `PlanRoomTest`.

**Cost.** With 1 GiB of heap, one name has room for about 8,000 ordinary programs, and then gets 409.

Deploys and questions that came together were each judged by a catalog that had none of them yet. A node now counts the plans that it has accepted until the catalog has them, and promises only its part of the room that is left.
Beyond that a deploy gets 429 and a question 503 (`PlanRoomTest`). Each node may still pass the limit by one plan.

**A fast step.** The watchdog took its first reading at its second look at a step, and so missed all that was allocated in the first 200 ms. It now reads the thread's allocation when a step begins and when it ends (`SamplingWatchdogTest`).
That costs two readings for each step, and loads the management classes at every node that runs a program. A step that ends the node before the next look still leaves no verdict, since no code runs after it.

## Attempts to break it
By reading, one analyst's 192 questions could hold plans of 2 MiB each. Questions now have a share of the heap of their own, and get 503 beyond it (`PlanRoomTest`).

150 calls of `why` about a program of 12,000 facts, followed by 60 questions of that size, then ended a tally node with 256 MiB. Each call kept the analysed rules while it waited, and nothing counted those.
`RuleRoom` now does, and a large question gets 503 beyond its share (`PlanRoomTest`).

On tally nodes with 256 MiB, one analyst's 60 deploys, 100 questions and 150 calls of `why` about the examples, each set at once and at one node, all succeeded.
A restore stays unwatched, with no test. It only reads back state that was weighed when it was saved, and no input is known that makes it costly. Its size is not known beforehand, so a fixed bound would blame large and honest programs.
