# The clock took a depot from its Kafka source

**How it showed.** A fleet was founded with a manual clock, so the depot that its Kafka source closed was not listed as manual. `depot clock wall --all` handed that depot to the clock too. The source then refused to start, the depot closed over its records, and `missing` gave a false alert. That breaks C1.

**Found by** a tester of the connectors, on real processes.

**The cause.** Only the list told a depot that its clients close it. This is a relative of W8.

**The fix.** A source that closes notes so at its depot, beside the ids of its topics. A manual depot with such a note refuses `wall` with 409, and the last step of `ingest --history` leaves it manual. To demand the listing under a manual clock too would have stopped sources that run today.

**The test.** `KafkaRestoreIT`, whose depot is not listed.

**What it cost.** The note outlives its source. The operator clears it by starting the source with `--closes none`, or with the call that the refusal gives. A source of an earlier build makes no note, and a node of an earlier build heeds none.

**Tried by a tester.** The first case holds, also after a restore with the source down, and the other depots are still handed over. A second source of the same depot with `--closes none` and the same group clears the note, though, so each should have its own group.

A tester of this fix found that a second source of the same group, with other topics and `--closes none`, cleared the note. The note now holds a digest of the topics, and only a source of those clears it (`KafkaRestoreIT`).

**Tried by a tester.** After a restore, a source with `--closes none` left the note alone if it read another topic, or one topic more, and `depot clock wall` was refused. The source of the same topics cleared it, and the command was then taken.
