# P2: a cut-off node served the earlier program of a name

**How it showed.** A program was removed, and another added under its name, while a tally node was cut off. A caller with no cursor got the earlier program's rows there.

**The cause.** With no quorum a node went by its own copy of the catalog, and nothing tied the second use of a name to what that node knew.

**Why it must cost something.** To the others, a node that hears nobody is the same as one that is dead. So either a name cannot be used again while a tally node is down, or a node that hears nobody cannot say what a name means.
We chose the second: such a node gets no new answers anyway, and its health says so.

**The fix.** The catalog lists the names that were removed (`RemovedNames`), and `NameGuard` has two rules that always share a node.

- A name is used again once its removal is on the disks of every tally node, or else of all nodes of all open sites but a tenth. Half of the sites are waited for too, unless they are silent for 3 s, for a tally node that goes back to an old disk ([W10](w10-an-old-disk-gave-replaced-rules.md)).
- A node with no quorum serves a call with no cursor once more than a tenth of the sites have replied, and none has seen the removal. With under ten depots, any one node of any site will do.

A cursor says which program is meant, so open streams, resumed ones and later pages need no reply. Nor does a voter in a fleet that was founded with one or two tally nodes, since it is always waited for.
Nor does any node while the depots of the founding (all but a tenth) are closed ahead or gone, for then every tally node is waited for.

**The tests.** `ReusedNameIT`, `NameGuardTest`, and seven mutants.

**What it cost.**

- A node that reaches neither a quorum nor a site answers 503 to a call with no cursor, unless the depots are closed ahead. One that reaches a site takes one more round trip.
- Using a name again takes a round trip and a sync. It gets 503 while a tally node and some node of a site are both away, or a tally node is away and the depots are closed ahead. A node of an older build counts as away. Removing, and new names, wait for nobody.
- The catalog has one more kind of item, for the last 1,024 names. Once more than that have been removed, any name may be an old one, so each node asks once after its start and then once in 1,024 removals.

**What it does not cover.** A node that the operator has removed, or a site that is written off, is not waited for. Two such cut off together, or one with a stale tally node or site, can still serve the earlier program.

## Attempts to break it

The fix as it first was refused two things that are commoner than the bug, and both are mended. `NameGuardTest` has each.

- **With the depots off for the night, or one member down in a fleet of one depot, no name could be used again,** although every tally node was well. Sites that are silent for 3 s are now passed over, if every tally node has the removal.
- **With the depots off for the night and no quorum, the last tally node served no new subscriber** (P5). A close ahead never goes back, so that node and all the others agree until when the depots may be off, and until then a name waits for every tally node.

The first leaves a case that is marked as a known bug. A tally node goes back to a disk from before the removal, reaches no other, and hears only sites that were off and have heard no tally node since. It serves the earlier program.
Nothing that it can reach differs from a fleet in which the name was never used again and the other tally nodes are down, where it must serve. So only that refusal at night can prevent it.

A node that hears nobody while the depots are open still answers 503. We weighed making the name wait for every tally node instead. But one node that is down is commoner than one that only its callers reach, and those callers can go to another node.
