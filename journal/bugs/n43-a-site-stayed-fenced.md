# N43: a site stayed fenced while the catalog could not commit

**Found by** an independent, model-written test of sites.

**How it showed.** Two voters' disks hung, and a replica paused for 2 s. The site took no scan until the disks were back.

**Cause.** Only the catalog lifts a fence. The survivor took a read as proof that it could, but a read needs no sync.

**Fix.** Before it fences, the survivor has the catalog commit a change that is always refused.

**Cost.** One commit of the catalog more in each failover.

**Test.** `SlowSiteTest.aCatalogThatAnswersReadsButCommitsNothingFencesNoPair`, and its mutant.

**Open.** A catalog that fails between those two commits still leaves the site fenced (`norDoesOneThatFailsJustAsThePairIsFenced`). The change may yet be committed, so the survivor cannot take its promise back alone.

We worked out, and did not build, a way for the site's three nodes to agree on the new pair by themselves. The catalog would then still name the old pair.
If the survivor came back on an old disk and its former partner on an empty one, while the spare was away, the catalog would confirm those two, and acknowledged facts would be lost.

## A deaf depot kept tally nodes at `catching up`

**Found by** a seed of the simulator. The depot had open flows and kept greeting, so it was neither silent nor unserved, but it never took the order for the twins' programs.

**Fix.** For health alone, a depot that leaves an amendment unanswered for 15 s counts as out of reach. Pacing still waits for it.

**Test.** `DeafDepotTest`. Our first three versions of it passed without the fix. It fails with both twins emptied and a depot that closes nothing.

## A node that does not vote refused new subscribers while all voters were down

**Cause.** It could have been removed or moved, and the fleet would then [use a name again](p2-a-name-passed-to-another-program.md) without waiting for it. Only a voter could tell it otherwise.

**Fix.** On a disk that is known to be current, it may go by the word of every node of every open site, if none has a newer catalog. In return, a name waits for one member of some site while a tally node may have been removed or moved without any site's knowing (`RemovedTallies`).
A majority of the sites would not do, nor one node of each: those can be outnumbered, written off or removed while they are cut off with it.

**Cost.** In a fleet that has removed a tally node, or moved one that does not vote, a name cannot be used again if every depot has been off since then, or since the start of the node that is asked. Nor can it once no site is open, and one is written off. Another name will do.

**Left.** It still refuses while any node of a site is down too. A tally node of an earlier build does not wait in the new way, so the rule holds once all are upgraded.

**Tests.** `NameWithoutVotersTest`, and two mutants. The reproduction on real processes holds.
