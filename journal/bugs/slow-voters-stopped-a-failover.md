# Slow voters stopped a failover

**Found by** an independent, model-written test of the sites.

**How it showed.** With syncs of 1.2 s at the voters, a site took no scan for 60 s after its owner died, and a deploy got 503.

**Cause.** A node waited longer for the catalog only after two of its own requests of that kind had been slow. A depot seldom asks, so a failover had first to fail at two reads and two changes.

**Fix.** The leader answers a repeated request by saying that it is working on it, and the origin then waits on, for up to 30 s.

**That was not all.** The real fleet still failed. A voter timed its disk with syncs that followed no write. A real store returns from those at once, unlike the simulated one, so the timeouts shrank again after each election. It now writes first.
The simulator also showed that pre-votes kept upsetting slow elections. A voter that has just voted or stood now takes no part in any.

**Cost.** While a leader's disk hangs and it has not stepped down, a 503 comes later.

**Tests.** `SlowVotersTest.aNodeThatHasNeverWaitedGetsItsFirstChangeMade`, `idleVotersDoNotForgetThatTheirDisksAreSlow` and `LastingFaultsTest.votersThatHaveJustTurnedSlowLetASpareTakeOver`.
