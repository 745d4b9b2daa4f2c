# The catalog waited for no site once the founding ones were written off

**How it showed.** Every founding site had been written off, and a later one was open. The only voter came back on an old disk while that site was out of reach. It went on after half a second, without a confirmed program that the site knew of (P1).

**Found by** reading, and confirmed by a scripted test.

**Cause.** Voters that may have lost changes wait for half of the founding sites, or half of the open ones. Half of no founding sites is none.

**Fix.** If no founding site is left, only the open ones count.
If no site is open either, the voters still wait for none. A depot that has left may be switched off for good, so that wait might never end, and an only voter would wait at every start. They note then that changes may be lost.

**Test.** `ReplacedFoundersTest#anOldDiskWaitsForTheOpenSitesOnceEveryFoundingOneIsWrittenOff`.

**Cost.** Such a fleet's catalog now waits for half of its open sites, as any other does.

**Tried by a tester.** On real processes the founding site was written off, and the only voter came back on an old disk while the later site was paused. It answered 503 and took no change, and had the confirmed program again once the site ran. The test fails without the fix.
