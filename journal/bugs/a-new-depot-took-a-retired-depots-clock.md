# A new depot took a retired depot's clock

**Found by** an independent, model-written test of the operator's tools, on real fleets.

**How it showed.** A fleet was founded under a manual clock. One depot was retired, and the other went on the wall clock. A depot that was then added never closed, and no alert came.

**Cause.** The vote on the fleet's clock left out sites that are written off, but not those that have closed for ever. **Fix.** It leaves out both. If all have left they vote as before, which the scripted check of the interface demands.

**Test.** `FleetClockTest.depotsThatHaveLeftDoNotChooseANewcomersClock`, with a mutant. **Cost.** None.
