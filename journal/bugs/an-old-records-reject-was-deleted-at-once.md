# An old record's reject was deleted at once

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** A bad record that was 8 days old left the `--rejects` topic at Kafka's next check of retention.

**Cause.** The copy kept the original's timestamp, by which Kafka deletes records.

**Fix.** The copy has the time at which it is written. The original's is in the header `tallymark-timestamp`.

**Test.** `DeliveryTest.aRejectedRecordIsWholeButAgesFromNow`.
