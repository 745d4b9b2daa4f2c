# The Kafka source trusted a position in a lost log

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** A transaction was aborted just before a broker's power cut, and new records got its offsets. The source skipped them, stopped once, and after its restart closed over them: ten false final alerts.

**Cause.** A consumer passes aborted records and the ends of transactions without handing over a record, so no checksum covers them. The next round gave that position a checksum from the log as it then was, which was the new one.

**Fix.** A position counts only while the logs can only have grown: the same leaders, in the same epochs, over the same connections. A survey that finds otherwise makes a new consumer, at the offsets that the depot has acknowledged. A lookup over a new connection fails until the next survey.
This replaces the special cases of epochs that go back and of a consumer that is astray for three surveys.

**What would not do.** A seek alone: the consumer may have fetched the aborted records ahead, from that very offset, and would pass them again.

**Test.** `KafkaLostAbortIT`, with a real broker.

**Cost.** A new consumer after each change of leader or connection. It was not timed.
