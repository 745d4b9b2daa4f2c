# A far mark stopped the Kafka source at every start

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** In a manual fleet, a producer wrote `Long.MAX_VALUE` as its last mark. The source then exited with a 403 at each start, even with `--rejects`.

**Cause.** Marks had no bound there. This one was stored with the offsets, and the depot refused its close.

**Fix.** A mark that is further ahead than a depot's founding token may close is a malformed record. A group that has stored such a mark already must be reset.

**Test.** `KafkaTimesIT.factsAndMarksInAnotherUnitAreRefused`.
