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
