# A batch that got 413 was never split

**Found by** a tester of the clients, as a suspicion, and confirmed by a test.

**How it showed.** A depot answers 413 if a batch is too large with its defaults, or for a small heap. `ingest`, the Java client and the Kafka source then stopped with "Send fewer at a time". Nothing was lost, but they choose their own batches, so each new run stopped again.

**Cause.** `Nodes.postLines` shrank its batches only after a timeout.

**Fix.** It halves a batch that gets 413. One fact that is too large is still refused.

**Test.** `ClientFaultsTest.batchesShrinkUntilTheDepotHasRoomForThem`.

**Cost.** The batches grow again, so some are sent in vain.

**A related suspicion was dismissed by reading.** A Kafka record that does not fit the topic of `--rejects` is not lost. `Outlet.flush` stops the source with Kafka's reason before the offset is committed, and it goes on once the limit is raised.

**Tried by a tester.** `ingest`, with and without `--keep-late`, and the Java client's `append` and `offer` each sent 25,000 rows whose defaults outgrew a request, with late rows among them, bad ones for `offer`, and one restart of a member. Every row was stored once or named rightly. The test fails without the fix, and the Kafka source itself was not run.
