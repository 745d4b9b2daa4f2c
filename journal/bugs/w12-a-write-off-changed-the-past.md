# W12: a write-off changed what subscribers had had

**Found by** the review of 08e68a77.

**How it showed.** After a write-off, a window that had been counted got a second, lower count, below a `progress` with no label. A change of priority gave false alerts for the past. A delivered answer stayed missing at a node that had been away.

**The cause.** A write-off goes by the twins' checkpoints, which can be behind what some node has delivered, and a fresh run has nothing of the lost site. The log took any labeled answer, and nodes copied answers only to fill a gap.

**The fix.**

- When a write-off has ended, each lane of each node copies the answers and the `progress` of every other node (`AnswerMerger`). It takes no labeled answer and no later `progress` before that.
- A log takes no labeled answer at or below its `progress`.
- A change of priority gets 422 if the new run would lack facts of the lost site that the old one has had.

**The tests.** `WriteOffPastTest`, and `WriteOffIT` for the refusal.

**What it cost.** After a write-off, answers wait until every node's have been read once, which grows with their size.
A write-off gets 503 while any tally node is silent. If one stops in the seconds between that check and the copy, answers wait, streamed ones too, until it is back or has been removed. The log names it.
The offer of a copy has a new last field.
A program that is resumed or replaced still loses what it knew from the site, and labels its answers.

## Attempts to break it

At first a silent node was waited for only 10 s. If it alone had delivered a count, the others gave a labeled one for the same window, and every node ended with both.
Nothing tells such a node from one that has nothing more, so no timeout can be right. Now the lane waits for it. A copy of a node that has merged all the others is enough, so a later loss of a disk needs only one peer.
A node that has heard that the write-off began, but not that it ended, is copied at once and again when it knows. `WriteOffPastTest` has these cases, with two more mutants, and `WriteOffBesideSilentNodeIT` the refusal.
Its test of a node that was away expected progress without that node, and now expects the same progress at every node once it is back.

A second reading, of a second write-off during a merge, an old disk after one, and a move between lanes, found one fault. The refusal of a change of priority could come after an earlier version had been moved. All versions are now checked first.
