# W12: a write-off changed what subscribers had had

**How it showed.** After a write-off, a window that had been counted got a second, lower count, below a `progress` with no label. A change of priority gave false alerts for the past. A delivered answer stayed missing at a node that had been away.

**The cause.** A write-off goes by the twins' checkpoints, which can be behind what some node has delivered, and a fresh run has nothing of the lost site. The log took any labeled answer, and nodes copied answers only to fill a gap.

**The fix.**

- When a write-off has ended, each lane of each node copies the answers and the `progress` of every other node (`AnswerMerger`). It takes no labeled answer and no later `progress` before that.
- A log takes no labeled answer at or below its `progress`.
- A change of priority gets 422 if the new run would lack facts of the lost site that the old one has had.

**The tests.** `WriteOffPastTest`, and `WriteOffIT` for the refusal.

**What it cost.** After a write-off, answers wait until every node's have been read once, which grows with their size. A node that is silent is waited for 10 s, and merged when it is back.
If only that node had delivered an answer, the others may meanwhile give a labeled one in its place, and in the end every node has both. A test that is expected to fail shows that. To wait for it without end would let one dead tally node stop a fleet that has just lost a site.
A program that is resumed or replaced still loses what it knew from the site, and labels its answers.
