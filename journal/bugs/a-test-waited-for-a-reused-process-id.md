# A test waited for a process id that had been reused

**Found by** a run of `bin/test` on a busy machine.

**How it showed.** `KafkaLossIT` hung for over half an hour while it closed its connectors. We first suspected the Kafka source, which had just changed.

**Cause.** It called `onExit` on a connector that had ended long before. The JDK then watches that process id anew, and a thread of the kernel had it by then.

**Fix.** The Kafka tests wait only for a process that is still alive. No test shows this, since it takes the reuse of an id.
