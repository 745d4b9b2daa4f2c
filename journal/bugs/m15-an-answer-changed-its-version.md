# M15: an answer changed its version

**Found by** the check of promises.

**How it showed.** A row that two versions derive was delivered with version 2. A slow depot then sent the old version's fact, and the same node gave the row with version 1.

**Cause.** A log rewrote the entry, so that all nodes would agree in the end.

**Fix.** No entry is rewritten. Totals, catch-ups and answers that have waited for every depot also [wait for the old version](../a-change-stops-the-old-version.md#what-waits-for-the-old-version), so all nodes agree on those.

**Tests.** `VersionBoundariesTest.aSubscriberSeesTheVersionThatARowEndsWith`, which was marked as a known bug, and `CatchUpTest.aSealedRowBearsTheFirstVersionThatGivesItHoweverSlowThatIs`.

**What cannot be had.** Take a streamed row that the new version derives while a depot is silent. Whether the old version gives it too depends on that depot's facts, which no node knows. One node may get the old version's copy first, and another the new one's.
They can agree only if the new row waits for that depot, and the promise that such rows stream comes first. The guarantees say so.
