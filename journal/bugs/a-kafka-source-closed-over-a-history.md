Replaced by [D30](d30-sources-closed-over-a-history.md).

# A Kafka source closed over a history that was being loaded

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** The live scanners' first mark came during `ingest --history`. The load stopped with most rows unsent, and about 900 delivered parcels were reported missing.

**Cause.** The load named a claim in its closes, so it overtook no source. But it never made that claim, so no source waited for it.

**Fix.** It claims every stream before it sends, and withdraws once all is sent, or a row turns out to be late already. A load that is killed keeps its claim, so that it can be run again.
With `--keep-late` it makes none, since that would hold up a live depot for rows that are late anyway.

**What remains.** A source that closes before the load begins to send makes all of it late. The load then stops at its first batch.

**Test.** `IngestTest.aHistoryHoldsOtherSourcesBackUntilItIsSentOrFoundLate`.
