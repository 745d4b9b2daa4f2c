# D20: one Kafka source closed over another, and a standby stored records twice

**Found by** two independent, model-written tests, of the connectors and of earlier leads.

**How it showed.** Two sources fed `scan` from two topics. While one was down the other closed, which gave 20 false final alerts. And during a rolling change of `--ignore-column`, 40 records became 60 facts.

**Cause.** Each source closed by its own partitions alone. And the depot took an append whatever offsets it had passed, so only the equality of facts kept a record from counting twice.

**Fix.** The depot decides both, in its log.

- Each group and topic has a claim on its stream. A source's close goes only as far as every claim on that stream has asked for. That also binds `--also-close`, and a standby that lacks a new topic.
- An append names its first records, and is refused if the depot has one. The source then leaves out what the depot has.

**What we did not do.** Refusing a second closer would have barred two Kafka clusters at one site. A digest of the options would have covered only the options that we thought of.
Dropping an append in silence when its `reached` is not new would have lost the facts of any client that sends one record in several calls.

**Tests.** `KafkaEpochsAndRivalsIT`, and `LoggedSourcesTest` against the least of random closes. The tests of `KafkaLossIT` share a depot, so each now withdraws the claims of those before it.

**Cost.** A topic that is no longer read holds its stream until its claim is withdrawn, since nothing tells it from one whose source is down. The other sources log its name.
A close that is held back adds an entry to the log, and a lone source's adds none. A standby that comes second makes two more calls for each batch.

**Left.** A source is waited for only from its first start, and not by a depot that is restored from an earlier backup while it is down. A close that names no claim, such as an operator's, is not held back. This fix [had holes](d20-the-claims-had-holes.md).
