# N43: a site stayed fenced while the catalog could not commit

**Found by** an independent, model-written test of sites.

**How it showed.** Two voters' disks hung, and a replica paused for 2 s. The site took no scan until the disks were back.

**Cause.** Only the catalog lifts a fence. The survivor took a read as proof that it could, but a read needs no sync.

**Fix.** Before it fences, the survivor has the catalog commit a change that is always refused.

**Cost.** One commit of the catalog more in each failover.

**Test.** `SlowSiteTest.aCatalogThatAnswersReadsButCommitsNothingFencesNoPair`, and its mutant.

**Open.** A catalog that fails between those two commits still leaves the site fenced (`norDoesOneThatFailsJustAsThePairIsFenced`). The change may yet be committed, so the survivor cannot take its promise back alone.
A tally node that is no voter still refuses new subscribers while all voters are down.

We worked out, and did not build, a way for the site's three nodes to agree on the new pair by themselves. The catalog would then still name the old pair.
If the survivor came back on an old disk and its former partner on an empty one, while the spare was away, the catalog would confirm those two, and acknowledged facts would be lost.

## A deaf depot kept tally nodes at `catching up`

**Found by** a seed of the simulator. The depot had open flows and kept greeting, so it was neither silent nor unserved, but it never took the order for the twins' programs.

**Fix.** For health alone, a depot that leaves an amendment unanswered for 15 s counts as out of reach. Pacing still waits for it.

**Test.** `DeafDepotTest`. Our first three versions of it passed without the fix. It fails with both twins emptied and a depot that closes nothing.
