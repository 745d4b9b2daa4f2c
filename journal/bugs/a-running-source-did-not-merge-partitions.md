# A running source did not merge partitions

**Found by** an independent, model-written test of the connectors, on a real broker.

**How it showed.** After a burst of more records than one poll takes, 8,313 of 30,000 keys kept their older row. A fresh source read the same topic rightly.

**Cause.** The merge asked the consumer for each partition's lag. That is as old as the partition's last fetch, so one that the poll had not got to passed for empty.

**Fix.** `PartitionMerge` asks the leaders for the ends after the records were fetched. It takes the end past open transactions, since a commit reaches the partitions one by one.

**Test.** `ChangeFeedTest`, which now gives the merge only ends and positions. It would not fail without the fix. [`KafkaReferenceIT` does](a-merge-of-many-partitions-fell-behind.md).

**Cost.** One call to each leader for each poll with records, if a reference's topic has several partitions. An open transaction holds the whole topic back.

**Also.** The same test found that a new reference was never closed if one of its two sources was given up. The other's first close had been held back by that claim, and it took the reply for done. It now repeats the close until the reply says so.
