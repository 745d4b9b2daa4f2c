# D38: an ordinary change feed could not keep a reference

**Found by** independent, model-written tests of the Kafka source.

| how it showed | cause | fix |
| --- | --- | --- |
| A compacted topic stopped the source | Any gap was taken for lost facts | A reference's topic may have gaps, unless the source was away for longer than tombstones stay (`ChangeFeeds`) |
| A change was rejected after a restart of 10 s | The office's clock had closed its time | It takes effect at the first open time. The row keeps its own date (`RowDates`), so a second late change still follows it |
| A tombstone was dated 1 ms after its key's last row | It had no time | It has its record's timestamp, if that row has a date |
| The key `Struct{customer=C1}` deleted a customer of that name | Any text passed for a symbol | That form is read. A tombstone is refused if the topic's rows come under other keys than their own |
| A record with `_deleted` was refused | The source did not know the member | It does |
| After a topic had gained a partition, 89 of 200 deleted keys stayed | Partitions were delivered as they were fetched | They are merged by timestamp (`PartitionMerge`) |
| Of two sources, the quicker one ended the first load | Neither made a claim | Each holds the first close back |
| Once a lost office could begin anew, its source read the topic from the start over the fresh snapshot | It found no offsets | It stops until it is reset, if Kafka's group shows that it had read the topic |

**Tests.** `ChangeFeedTest`, `OfficeChangesTest`, `OfficeModelTest`, `OfficeTest` and `KafkaReferenceIT`. The last had asserted the backdated tombstone, and now asks on both sides of its timestamp.

**Cost.** One poll of each partition may wait in the source's memory. The source keeps two notes for each topic at the office. We did not measure its speed.

## A rollback, and then a change of leader
The source took the end of the old leader's epoch for the first new record. If that leader had been rolled back and had taken a few records, those were skipped, unless a checksum happened to lie among them.
The trail now has the latest timestamp that was read. An epoch whose last record is later has records that were never read, so the source stops, with its remedy. `UncleanElectionTest` has the case, which was not run without the fix.

**What no bounded trail can tell.** Take two histories that differ only in the records between two neighbouring checksums, and give those the same timestamps. Kafka gives the source the same replies in both, apart from contents that it has no checksum of. So new records with old timestamps are still skipped, which is the known bug of `UncleanElectionTest`. To stop whenever the last record has no checksum would stop nearly every unclean election.
The same holds for `TrailCheckTest`'s known bug: once retention has deleted the last record that the source can recognize, a restore to just after the log's start looks like one to just before it, which has lost facts. Timestamps would make the harmless case likely, and not sure, so the source still stops. Both need a checksum of every record that Kafka keeps, and the offsets are written with each batch.
