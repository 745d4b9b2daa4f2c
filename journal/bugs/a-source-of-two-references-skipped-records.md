# A source of two references skipped records

**Found by** an independent, model-written test of the connectors, on two real brokers whose connections it reset.

**How it showed.** One source read two topics. It ran on and reached both ends, but 4 to 7 customers were missing for good. It took 2 of 3 runs.

**Cause.** Our own: [the merge had begun to ask Kafka for the ends](a-running-source-did-not-merge-partitions.md), once for each topic. If the second call failed, the first topic's records had already left the merge, and were dropped. If the first failed, the second topic's had been fetched and never added.

**Fix.** All fetched records enter the merge first. It then makes all its calls, for all topics, before it hands over any record. The check for compacted gaps now also seeks back if it fails.

**Test.** `ChangeFeedTest.aCallThatFailsForOneTopicLosesNoRecordOfAnother`. It fails if the merge goes through the topics one at a time. But it passes with the old merge, since that loop was in `Partitions.poll`, which it does not call. So only the finder's script shows the old code failing.

**Cost.** None. It makes one call to each leader where it made one for each topic.
