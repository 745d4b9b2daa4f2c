# The Kafka source waited for its group

**Found by** an independent, model-written test of the connectors.

**How it showed.** With the broker of its consumer group down, the source read and closed nothing, although every partition of its topics had a leader.

**Cause.** Each round ended with a commit that waited for its reply. When that failed, the next round was due, so the source never came to its poll.

**Fix.** The commit only shows the lag, so `ConsumerGroup` sends it without waiting, and warns once a minute. The consumer has no group any more.
A start still waits for the group, and says so: an operator may have reset it to skip records, and a fact cannot be taken back.

**Test.** `KafkaReplacedLogIT.theLossOfTheGroupsBrokerHoldsNothingUp`.
