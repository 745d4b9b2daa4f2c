# The answers of backfills stopped a live program at the disclosure queue

**Seen.** On 600 depots, `reached` fell behind as fast as time passed, with every depot listed as behind. Its answers still came, 19 s late at the median. Meanwhile programs that had just backfilled gave about 20,000 answers a second.

**Cause, as far as we can tell.** Once a twin's `DisclosureQueue` was full, it stopped *every* program that had an answer in it. Programs take turns there, a batch of about a thousand answers each.
So a program with a steady trickle of blinded answers got one slice of work for each round of all the backfills. It never rested, so the twin held it, and all depots left it behind.

We infer this from the code and the run's log, which does not show the queue. `DisclosureQueueTest` shows the stop and the wait; we did not reproduce the whole chain.

**Fix.** A program with less than a batch, and less than half an equal share of the room, is not stopped, and is asked for beside the backfills' batches. Two mutants guard that.
