# A first load missed a tombstone

**Found by** an independent, model-written test of the connectors, on a real broker.

**How it showed.** A source had stored a key in its first load of a compacted topic. The office was then away for longer than `delete.retention.ms`, the key was deleted, and Kafka dropped the tombstone. The source went on, and bookings got the deleted row.

**Cause.** We had reasoned that a first reading needs no tombstone. It needs those of the keys that it has already stored.

**Fix.** A first reading that finds a gap stops if it began longer ago than that setting. Gaps from before its start get the 30 s of slack that a running source has, or a topic with a tiny setting could never be loaded. Later gaps get none.

**Test.** `ChangeFeedTest.compactionStopsOnly…`, which had asserted that a first reading of 30 hours goes on. It fails if a first reading is spared the check again. No test covers how `Partitions` tells later gaps from earlier ones.

**Cost.** A first load of a compacted topic must end within `delete.retention.ms`, as Kafka asks of every reader. The message says to raise it.
