# The Kafka source trusted epochs that repeat

**Found by** an independent, model-written test of the connectors.

**How it showed.** After a broker was restored from a backup, or after two unclean elections, the source skipped records that Kafka held, and closed over them.

**Cause.** It left the finding of a lost end to Kafka's client, which compares epochs. A restored cluster gives out the same epochs again.
And when an old leader comes back with a longer log, the client only asks whether the epoch's end is before its offset, and not whether that log ever had its epoch.

**Fix.** The records themselves decide. Each offset at the depot has a `Trail`: checksums of the last record and of ever fewer earlier ones. The source looks the last one up after each fetch that brought records, after each new connection or leader, and before it believes that a standby has taken a record.
If it is gone, the source sets the depot's offset back to the latest that is still there. The bookkeeping of epochs and the search for a reset's epoch are deleted. Kafka's epochs count only where the trail has nothing to say: before a reset, or where Kafka has deleted the record. If they say nothing there, the source stops.

**What would not do.**

- One checksum shows that the log is another, but not from where. The source would have to stop after every power cut, or believe Kafka's epochs when they name a place. They name too late a place if a restored broker restarts once more.
- A check once a second leaves a hole, since the first new record that is read replaces the evidence.
- Reading the whole partition again would bring back records that the operator had skipped, and those older than the retention.

**Tests.** `KafkaReplacedLogIT`, with real brokers, and `TrailTest`.

**Cost.** Up to one more fetch of a batch for each batch that is read. A trail has about 170 bytes at most after five million records, so a depot has room for about 8,000 partitions, where it had 25,000.
After a loss, up to three times as many records as were lost are read a second time. If `--ignore-column` has changed since, those make other facts.
