# N50: a missing topic held a connector up in silence

**How it showed.** With a `--rejects` topic that did not exist, the source started well, and hung at the first bad record. Its depot stopped closing, and only Kafka's client logged a "recoverable issue". The sink did the same with a misspelt `--topic`.

**Cause.** The producers wait out any outage, and to them a missing topic is one.

**Fix.** `TopicWatch` describes each topic that a connector writes, every 5 s from the start. It logs an error with the cause while the topic is missing, forbidden or has no leader. So a misspelt topic shows at once, and so does one that is deleted later.

We did not make the connector exit. It exits only where going on would lose something, a topic may be made a moment after the connector, and the good records need no topic of rejects.

**Tests.** `KafkaStallsIT` has the source go on once the topic is made, again after it was deleted, and has the sink name its topic.
