# A change lost the waits on expired facts

**Found by** the design of formats 10, which listed it as a loss. No release has it.

**How it showed.** A pickup was due later than facts are kept. Any edit or daily table after its fact had expired dropped its alert. The reply warned, also when no such wait was open.

**Cause.** A new version's run reads the depots' logs, and left out what they no longer had.

**Fix.** [The new run takes those waits over from the shards.](../a-new-run-takes-over-the-waits-on-expired-facts.md)

**Tests.** `WaitsOnExpiredFactsTest`, `OwedRowsTest.aWaitWithNoBoundIsNotDroppedInSilence`, which had demanded the warning and the loss, `ChangesAgainstEachAloneTest.everydayChangesWhileWaitsOutlastTheirFacts`, and `far_deadlines_campaign.py`.
