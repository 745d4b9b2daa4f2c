# D5: The Kafka source skipped records after a power cut

**How it showed.** A broker lost the end of a partition, and new records got the same offsets. The source went on from its old offset, and closed over them.

**Cause.** Offsets were committed without their leader's epoch, so Kafka's client could not tell that the log had been cut back.

**Fix.** The epoch is committed, and the position is checked again whenever a partition has a new leader. After a cut, the source reads again from where the logs part. With no offsets it reads from 0, so records that Kafka has deleted stop it (K26). It commits each minute, so that Kafka keeps its offsets. A topic that it sees made again stops it until the offsets are reset.

**Tests.** `KafkaLossIT`.

**Cost.** A first start on a topic whose early records are gone needs the group's offsets to be set. An offset that an older build committed has no epoch until the next record. A topic that is deleted while the source is down takes its offsets with it, so that cannot be told from a new topic.
