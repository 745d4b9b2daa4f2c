# D20: the claims had holes

**Found by** an independent, model-written test of [D20's fix](d20-one-kafka-source-closed-over-another.md). It showed the first two on a real fleet, and read the others in the code.

| how it showed | cause | fix |
| --- | --- | --- |
| Two sources of one group read a topic into two streams. Each stream got half the records, and was closed | D20's fix leaves out what the group's offsets have passed, whichever stream got it | The offsets name their stream (`TopicUse`). A source of another stream stops, unless the group was reset |
| After an upgrade, the first source to start closed over the other's backlog | The other had only a note of formats 7, and no claim | The first to start turns every such note into claims on all streams |
| `--closes none` let others close over its unread records | It withdrew at its start | It withdraws once it has read to the ends that it found, or if the topic does not exist |
| `ingest --history` closed over a source | Its closes named no claim | They name one |

**Why not refuse a claim that changes its stream.** Sources with `--closes none` have no claim, and lost records in the same way. And two that start together would both find none. The depot already compares a topic's id within each append.

**Why the depot does not just honour the note.** Two sources with the default group shared one note, which the first would have deleted.

**Test.** `KafkaClaimsIT`.

**Cost.** A topic that such a group had stopped reading before the upgrade holds closes until its claim is withdrawn. The sources log its name. To withdraw, a source now needs its Kafka.
