# The Kafka source passed records that compaction had deleted

**How it showed.** A topic was compacted and keyed by parcel, and the cleaner ran while the source was down. One of three scans was never read, the source closed over it, and `missing` gave a false alert. That breaks C1.

**Found by** a tester of the clients and connectors, on real processes.

**The cause.** The source noticed only an offset that is out of range. Compaction leaves a gap, and no error.

**The fix.** The source stops at a gap in the offsets of a compacted topic, before it delivers or commits anything of that poll. A compacted topic with no gap is read as before.

**The test.** `KafkaLossIT.norAreThoseThatCompactionHasDeleted`.

**What it cost.** A transaction's marker leaves the same gap, so a compacted topic that is written with transactions is refused. A gap is not noticed once the topic's policy has been changed to `delete`, which is how the operator accepts it.

**Tried by a tester.** The first case now stops, and its control reads every record. A topic with `compact,delete` and no gap was read through an upgrade, restarts and a new partition. Nothing was found.
