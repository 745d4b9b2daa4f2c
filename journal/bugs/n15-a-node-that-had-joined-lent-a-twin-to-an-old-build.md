# N15: a node that had joined could lend a twin to an old build

**How it showed.** It was never seen on a fleet. A build of version 2 passes over the held answers in a newer checkpoint, and so loses them.

**Found by** reading [the fix of N15](n15-old-nodes-were-sent-what-they-cannot-read.md).

**Cause.** A node refused a loan only to nodes that had shown an older build in the last ten minutes. An old node shows it unasked only to the founders. So a tally node that joined during the upgrade forgot it after ten minutes with no change to the catalog.

**Fix.** A request for an offer or a piece ends with a flag that version 2 neither writes nor reads. A node lends no twin to a request that lacks it.

**Test.** `OlderBuildsInFleetTest.norFromANodeThatHasNotHeardWhichBuildItRuns` sends the old build's bytes, and has a mutant.

**Cost.** One byte in each such request. Earlier builds of version 3 are lent no twin either.

**Tried by a tester.** On real processes, a twin that still ran 08e68a77 lost its disk just as the other was upgraded. It copied no twin and became whole, and after its own upgrade it alone gave all 31 alerts. A node that joins during the upgrade was not tried.
