# W59: a state lost the changes that waited at an edit or at its start

**Found by** [a trial from outside](a-change-loses-a-states-waiting-rows.md), and again by independent, model-written tests of the operations room and of the clients' records.

**How it showed.**

1. A case opened and closed within the lateness before an edit, and neither change was ever given.
2. Under `late 6h`, a state with a start listed no tuple for six hours of progress, and never gave the changes that became final in those hours. Every deploy on a wall clock has a start.
3. A deletion dated midnight came at the close through 23:59:59.999, so a state of "scanned today" was empty at each day's close.

**Cause.** For the first two, `StateOutputs.after` kept only the changes that were *dated* after the boundary, while all else goes by when a row is final. For the third, `EarlyChanges` held a change back only until the millisecond before its time.
`StateCampaignTest` could not see any of them: it passed over the two seconds before each change, calmed the fleet first, and had no lateness and no start.

**Fix.** [Finality is the only ruler](../finality-is-a-states-only-ruler.md). A change now waits through its own millisecond, unless it rests on a fact of that very time, and `current` passes over a change that is dated after its progress.

The same work ended three faults that a review had read in this code. An edit of a state made its log give up its Bloom filters for ever. Its first insertions each cost a write of the log on the node's first thread, and now go 512 to a step: an edit of 500,000 tuples took 28 s in place of 36, in one run each on four shared cores. Neither build kept a reader waiting for over 0.3 s there. And expiry read all of a tuple's changes for each of its deletions.

**Tests.** `StateCampaignTest` now judges every time through edits that keep the model, in any weather, with latenesses, starts and expiring answers. Without the fix, 8 of its 12 seeds failed. `StateLagTest` has a script for each rule, and the mutants named `state:` break them.

**Cost.** See [the decision](../finality-is-a-states-only-ruler.md#what-it-costs).
