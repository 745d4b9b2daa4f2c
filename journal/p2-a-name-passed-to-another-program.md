# P2: a cut-off node served the earlier program of a name

**How it showed.** A program was removed, and another added under its name, while a tally node was cut off. A caller with no cursor got the earlier program's rows there.

**The cause.** With no quorum a node went by its own copy of the catalog, and nothing tied the second use of a name to what that node knew.

**Why it must cost something.** To the others, a node that hears nobody is the same as one that is dead. So either a name cannot be used again while a tally node is down, or a node that hears nobody cannot say what a name means.
We chose the second: such a node gets no new answers anyway, and its health says so.

**The fix.** The catalog lists the names that were removed (`RemovedNames`), and `NameGuard` has two rules that always share a node.

- A name is used again once its removal is on the disks of every tally node, or else of all nodes of all open sites but a tenth. Half of the sites are needed in any case, for a tally node that goes back to an old disk ([W10](w10-an-old-disk-gave-replaced-rules.md)).
- A node with no quorum serves a call with no cursor once more than a tenth of the sites have replied, and none has seen the removal. With under ten depots, any one node of any site will do.

A cursor says which program is meant, so open streams, resumed ones and later pages need no reply. Nor does a voter in a fleet that was founded with one or two tally nodes, since it is always waited for.

**The tests.** `ReusedNameIT`, `NameGuardTest`, and five mutants.

**What it cost.**

- A node that reaches neither a quorum nor a site answers 503 to a call with no cursor. One that reaches a site takes one more round trip.
- Using a name again takes a round trip and a sync. It gets 503 while a tally node and some node of a site are both away, or while over half of the sites lack a member, as in the first half of an upgrade. Removing, and new names, wait for nobody.
- The catalog has one more kind of item, for the last 1,024 names. Once more than that have been removed, any name may be an old one, so each node asks once after its start and then once in 1,024 removals.

**What it does not cover.** A node that the operator has removed, or a site that is written off, is not waited for. Two such cut off together, or one with a stale tally node or site, can still serve the earlier program.
