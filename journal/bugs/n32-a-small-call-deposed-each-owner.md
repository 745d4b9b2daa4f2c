# N32: a small call deposed each owner in turn

**Found by** an independent, model-written test of sites.

**How it showed.** A call of 200 KB repeated 2,000 of a hub's 20 million scans. It got 503 at every try, with 85 failovers in two minutes.

**Cause.** Looking the scans up kept the owner silent for seconds. Only a call's weight warned the site, and nothing was learned from a false alarm, so the next owner got the call and the same fate.

**Fix.** The owner times each call, and tells the site of a long one (`WasBusy`). That needs no estimate of what makes a call slow. An owner that was paused between calls reports nothing, so pauses do not slow the next failover.

**Cost.** The first such call still causes a failover. For 10 s and twice the call's length after it, an owner that is paused is replaced only after 1 s and twice that length. A killed one is replaced at once.

**Test.** `SlowSiteTest.aLightCallThatSilencesEachOwnerIsTakenAfterOneFalseAlarm`, and its mutant.
