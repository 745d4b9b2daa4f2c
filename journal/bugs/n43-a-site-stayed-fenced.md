# N43: a site stayed fenced while the catalog could not commit

**Found by** an independent, model-written test of sites.

**How it showed.** Two voters' disks hung, and a replica paused for 2 s. The site took no scan until the disks were back.

**Cause.** Only the catalog lifts a fence. The survivor took a read as proof that it could, but a read needs no sync.

**Fix.** Before it fences, the survivor has the catalog commit a change that is always refused.

**Cost.** One commit of the catalog more in each failover.

**Test.** `SlowSiteTest.aCatalogThatAnswersReadsButCommitsNothingFencesNoPair`, and its mutant.

**Open.** A catalog that fails between those two commits still leaves the site fenced (`norDoesOneThatFailsJustAsThePairIsFenced`). The change may yet be committed, so the survivor cannot take its promise back alone.
A tally node that is no voter still refuses new subscribers while all voters are down.
