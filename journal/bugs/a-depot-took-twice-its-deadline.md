# A depot took twice its deadline

**How it showed.** A depot joined while all tally nodes were killed, and a call to it got no reply for 8 s. F8 promises about 4 s.

**Found by** the promise check's `pair`, with seed 904. A tester then showed it with a member that starts without its partner while the tally nodes are paused.

**The cause.** A call with a token or a stream that the node has not heard of waits up to 4 s for the catalog. If the reply came late in that time, the depot began its own 4 s.

**The fix.** An exchange counts how long it was held. If that is over half a second, the depot gets only what is left of the 4 s, but at least half a second. The call then gets 503, which means "send it again".

**The test.** `ApiTest.theWaitForTheCatalogCountsAgainstADepotsDeadline`.

**What it cost.** A large call that had to wait for the catalog may get a 503 where it would have succeeded a little later. The node knows the token by then, so the next try has its full time.

**Tried by a tester.** The first case and its control now pass, with three depots each. A try at two waits for the catalog in one call, on a slow line, showed nothing, since the first wait gave up after 2 s.
