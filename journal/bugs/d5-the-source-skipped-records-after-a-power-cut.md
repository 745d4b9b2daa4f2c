# D5: The Kafka source skipped records after a power cut

**Found by** the review of 08e68a77.

**How it showed.** A broker lost the end of a partition, and new records got the same offsets. The source went on from its old offset, and closed over them.

**Cause.** Offsets were committed without their leader's epoch, so Kafka's client could not tell that the log had been cut back.

**Fix.** The epoch is committed, and the position is checked again whenever a partition has a new leader. After a cut, the source reads again from where the logs part. With no offsets it reads from 0, so records that Kafka has deleted stop it (K26). It commits each minute, so that Kafka keeps its offsets. A topic that it sees made again stops it until the offsets are reset.

**Tests.** `KafkaLossIT`.

**Cost.** A first start on a topic whose early records are gone needs the group's offsets to be set. An offset that an older build committed has no epoch until the next record.

**Attempts to break it.** A topic that was deleted and made again while the source was down passed for a new one, since Kafka deletes the offsets with it. The source now keeps each topic's id in the topic `tallymark-sources`, and stops at another id until the offsets are reset (`KafkaLossIT`). That costs one small topic, and a source that Kafka does not allow to use it stops at its start. The first start of this build believes the topic that it finds.
A log was also cut back three times under one source that kept running, twice while it was paused and once to nothing, and it read every new record. Several brokers were not tried.

**A Kafka that has lost everything** looked like a new one, since the ids were lost with it. The depot now keeps them too (`PUT /v1/sources`), in its log and through retention.
The source stops if either copy names another topic, or if the depot knows of it and Kafka has neither id nor offsets. It also checks the ids just before each close, since a topic that is made again under it can outgrow the old one between two surveys.
`KafkaLossIT` and `SourceTopicsTest` show these.

That costs one call to Kafka for each close, and one to the depot each minute. A move to another Kafka needs the offsets to be reset. The ids are an entry of an old kind, so no stored format changed.
A depot of an earlier build keeps no ids, and the source logs that. Its owner drops the forwarded call, so the source has to be able to reach that node itself, or wait for its upgrade.

On real nodes, a depot of commit 08e68a77 answers `/v1/sources` with 404, which the source passes over. A new member whose owner is old gives 503 after 4 s, and the old one then gives the 404.
So a source that knows both members may pause for some seconds each minute. No source was run against such a site.
