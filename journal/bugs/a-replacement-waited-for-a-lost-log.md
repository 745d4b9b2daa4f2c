# A replacement waited for the rest of a log that was written off

**Found by** the simulator, seed 10000243.

**How it showed.** In the simulator's seed 10000243, a replacement got 503 for ever after a write-off, under a manual clock.

**The cause.** A tally node that starts asks each depot where its log ends, and vouches for a program once that has been worked through. A site replied, and was lost before the twins had all of that. The node went on waiting for it after the write-off, until `progress` passed every depot's newest fact.

**The fix.** When a site that has replied is written off, `RestartRecovery` counts it as closed for ever, as it would have had it asked later.

**The test.** `LostSiteEdgesTest`, and a mutant.

**What it cost.** Nothing.
