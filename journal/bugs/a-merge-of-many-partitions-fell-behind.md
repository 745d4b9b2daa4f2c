# A merge of many partitions fell behind

**Found by** an independent, model-written test of the connectors, on a real broker. It was our own regression, from [the merge's last fix](a-running-source-did-not-merge-partitions.md).

**How it showed.** At 60 partitions and 300 changes a second, the source ran 13 to 16 s behind for good. The office's clock closed over punctual records: 10,459 of 10,486 took effect late, and all 33 bookings were finally `unknown`.

**Cause.** The merge judged each record against the newest ends, and stopped at the first partition that ran dry below its end. Under steady traffic that is every partition. Those that still held a record were paused, so each poll refilled about one.

**Fix.** A record is judged against the ends that were asked just after it was fetched, since an earlier change of its key lies below those. A partition is paused only once it holds 256 KiB. Our first mend still stopped at the first record that had to wait, which let steady traffic starve a record that was stamped ahead. The other partitions now go on.

**Test.** `ChangeFeedTest.steadyTraffic…`. It fails with the old merge, which has handed over 2 records where 56 are due, and also with our first mend. In one run of the finder's script, none of 10,492 changes was put off, and none of 34 bookings was wrong.

**Cost.** Up to 256 KiB and one poll's records for each partition.

## An open transaction still holds the other partitions back
It has to, while the source cannot see which keys lie behind it. A key may have moved, so that its older change is in the transaction, or behind it, and its newer one in another partition. `KafkaReferenceIT` plays just that. With the ends taken before open transactions, the older row won.
To hold back only those keys would take a second consumer that reads uncommitted records. That was not built.

The same test withdraws the claim of a source that was given up, and waits for the reference's first close. With a source that did not repeat that close, it was still waiting when we ended it after two minutes. It usually takes half a minute.
