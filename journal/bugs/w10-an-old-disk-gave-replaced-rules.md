# W10: a node on an old disk gave the answers of replaced rules

**Found by** the review of 08e68a77.

**How it showed.** A tally node started on a disk from before a replacement, and reached the depots but no other tally node. It delivered the old version's answers past their end, kept them, and lent them to other nodes.

**The cause.** With no quorum, a starting node took answers by its own copy of the catalog.

**The fix.** `Witnesses`. A replacement or table is made only when both members of half of the open sites have synced its fence, as every tally node already had to. A node that starts with no quorum takes no answers until a tally node
that is sure, or more than half of the open sites, show that its copy lacks no fence and no replacement. Any two such sets share a site. Nothing false enters its log, so there is nothing to purge or to copy.
Waiting for a quorum would have been simpler, but running programs must go on without one.

**The tests.** `OldDiskRulesTest`.

**What it cost.** A change needs half of the open sites, and its fence stands for one more round trip. A node that starts with no quorum, no other running tally node and half of the sites or fewer answers 503.
There is a new topic, so no change is accepted during an upgrade until half of the sites have the new build. Answers that an earlier build has already stored in this way stay, until that node's disk is emptied.

## Attempts to break it

We found three ways, and all are mended.

- The two sets of sites need not meet once a depot has joined or left. The sites now say how many are open, and the node needs most of the newest roster that it hears of. Sites that have missed the change of the roster too cannot tell it.
- A program that had been removed, and its name used again, was served as if it ran. The sites now list their programs, and the node answers 503 for one that is gone.
- By reading, a node could confirm a fence, go back to an old disk and ask the sites before those had saved it. The final reply of [N14](n14-a-fence-outlived-the-quorum.md) now comes after the sites have.

`OldDiskRulesTest` shows the first two.

A fourth was found later. A member that a spare had replaced, and that had not heard so, spoke for its site although the new pair had saved the fence. A site now counts only when all its nodes but one have replied, which includes one of any pair.
That changes nothing for a site with no spare. `OldDiskRulesTest` shows it, with a mutant.
A second reader checked the counting, and found no fault. It costs this: with no quorum, a starting node does not count a site that has both a spare and a member down.
