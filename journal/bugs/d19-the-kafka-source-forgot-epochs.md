# D19: the Kafka source forgot epochs

**Found by** an independent, model-written test of the connectors.

**How it showed.** After a broker's power cut, the source skipped the records that took the offsets of lost ones, and closed over them: ten false final alerts. With twelve transactional producers it never closed at all.

**Cause.** Kafka's client lists a partition that a fetch found empty among the next offsets, with no epoch, and the source copied that over the epoch it knew. Without an epoch, Kafka does not check for a truncated log. And the depot stored -1, which did not cover the source's own `after`, so each next call looked like one after a restore.
An operator's reset had no epoch either, until that partition's next record.

**Fix.** An epoch is replaced only by another. Where none is known, as after a reset or in a log that the bug had written, the source asks the leader for the epoch of the record before its offset, and stores that.
The leader's present epoch would have been easier to get, but is wrong: older records that follow would then never advance the depot's offset.

**Test.** `KafkaEpochsAndRivalsIT.quietPartitionsThatLoseTheirEndsAreReadAgain`, with one quiet partition and one that was reset.

**Cost.** A binary search over the epochs, once for each partition that was reset. A loss between the reset and the source's next start still cannot be seen, since the reset names only a number.
