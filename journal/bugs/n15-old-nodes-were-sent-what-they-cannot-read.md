# N15: old nodes were sent what they cannot read

**Found by** the promise check, which saw a rolling upgrade halt old nodes. Which of these forms it met is not on record. Fixes had caused them, after the review of 08e68a77.

**How it showed.** During a rolling upgrade from 08e68a77, a replacement, or a program whose window ends at a quotient, halted the depots that still ran the old build.
By reading, an old member that took over during a holiday broke its site's promise, and an old tally node that copied a new twin lost that twin's packed answers.

**The cause.** Only the voters knew each other's builds, and only new kinds of change were held back from them. What was new inside a plan, a table or a checkpoint went to everybody.

**The fix.** Each node shows its build when it tells a tally node its version of the catalog, so this works behind the proxy too (`Builds`). `Novelty` lists what version 2 cannot read: the functor `WAIT_TIME` in a depot's stage, predecessors, `handover=false`, and a table that has shrunk.

- While an older node has been heard in the last ten minutes, such a change is not made. It gets 503, which names a node.
- An older node that was silent, as on holiday, holds nothing up. It gets no news that has such a thing until it is upgraded, and goes on meanwhile as one that is cut off from the catalog.
- A site with an older node makes no promise for its holiday. One that slept through the promise gets no news, and so cannot take over.
- An older tally node is offered no copy of a twin.

We went through the list of all else that has been added to what nodes send. Each is a new topic or kind that the old build drops, a last field that it ignores, or a tagged field. Copies of answers have the old form.
A plan that names `WAIT_TIME` only on the shards is one that an old tally node cannot run, so it plans that program again, and [that plan is replaced](w1-old-plans-kept-their-faults.md) after the upgrade.

**The tests.** `OlderBuildsTest`, `OlderBuildsInFleetTest` and their mutants. They play the old node's part, since the tests have no old build.
We also upgraded a fleet of 08e68a77 on real processes, with such a program and a replacement on the way, and an old site that was paused while the program was added. No node halted. 

**What it cost.** Those changes wait for the end of an upgrade. An old tally node that has lost its disk has the depots replay their logs, or waits for its upgrade if facts have expired, and a write-off may wait for it too.
A message that tells a version is up to 18 bytes longer, and the receipt for news one. Earlier builds of version 3 count as older ones.

## Attempts to break it

- **A new fleet met the guard.** The leader never hears its own build, so it dropped its reply to itself when a change had such a plan, and the change took another 200 ms. That is mended (`OlderBuildsTest`).
- By reading, no old node holds changes up for ever. One that is removed or written off counts no more, and one that is dead or off counts for ten minutes.
- **Against 08e68a77 on real processes.** An old tally node lost its disk beside an upgraded twin. It copied no twin, became whole, and gave every answer once the other was killed. A site with one old member closed ahead, was told that it may switch off, and streamed a later fact at once. An old member that takes over during a holiday was not tried.
