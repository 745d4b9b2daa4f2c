# A source's offsets live in the depot's log, and every append and close names those it relies on

**The problem.** The Kafka source could close over records in four ways, which breaks C1. The first had a test marked as a known bug, the third was reproduced on real processes, and the others were found by reading.

1. A source that stood still through its depot's restore sent one close that the depot had no means to refuse.
2. With over 256 partitions the depot kept no offsets, so a restore skipped records.
3. The depot kept 8 KiB of notes and evicted the oldest, among them the one that forbids `clock wall`.
4. The grace after a start was 15 s, and a producer waits 30 s for a deposed leader.

The first three have one cause. The offsets that counted were in Kafka, the facts were in the depot, and the source tried to notice when the two had parted. That took a topic of topic ids, a second copy of those at the depot, signed commits, a copy of the offsets every ten seconds, and a thread that watched the depot for breaks.

**The decision.** The offsets are an entry of the depot's log (`Entry.Sources`), appended with the facts that they pass. A call names the offsets that it takes the depot to have, and `Intake.fromSource` refuses it if the log has less. The source then seeks again. The grace is 35 s.

| question | chosen | not chosen |
| --- | --- | --- |
| which calls are conditional | appends and closes | closes alone. After a restore to offset 5, an append of 10 to 20 would store 20, and the close would pass |
| equal, or at least | at least, since a standby writes too | a lease for one source, which needs a timeout |
| the order of offsets | by the leader's epoch, then the offset | the offset alone. A broker that loses the end of a log gives its offsets out again, so 3 in epoch 1 is further than 12 in epoch 0. A counter of resets was considered too, but a late reset can only cause reading again |
| where they travel | the first line of the append's body | a header, which has 64 KiB, while one poll may touch thousands of partitions. A second call, which a restore can separate from the first |
| how the log finds them | each entry points to the one before, back to a whole state at most 256 entries away. The log stores one position | the whole state in every entry, which is up to 2 MiB for each append. A table beside the log, which needs its own undo for truncation and its own copy for catch-up. A field of `Base`, which every pairing sends |
| when they do not fit | the call is refused, at 2 MiB | eviction, which was the bug |
| how an operator accepts a loss | by resetting the group's offsets, as before. A commit with no metadata is a reset, and is written to the depot | a new command, which would duplicate Kafka's `--to-datetime` and `--shift-by` |

Before an expiry would take the last whole state, the owner writes it again. So a member that catches up, and any backup, gets it as it gets any entry.

**Two things that the first design missed,** both seen in reading the depot.
Readers of the log sealed at once after every entry that is not facts, so each append would have cost a seal for each twin. `Entry.isUrgent` now leaves offsets out.
And a depot that has closed ahead must keep its log still, or its backup grows old. It therefore stores no offsets without facts, and the source relies only on the offsets after each partition's last fact.

**What it costs.** A close names every partition that has had a fact, about 100 bytes each. If a depot rests for longer than Kafka keeps its marks, a source that restarts then stops, and needs a reset. `--closes clock` still trusts the producers: nobody can see a record that its producer holds.

**Deleted.** `SourceTopics`, `DepotWatch`, `DepotOffsets`, `DepotWitness`, `TopicIds`, `CommitMetadata`, the topic `tallymark-sources`, and the second reading after an upgrade. `Format3SourceNotes` turns the notes of an older store into offsets.

**The checks,** all model-written. `LoggedSourcesTest` and `SourceOffsetsTest` have four mutants. `KafkaRestoreIT` restores a site under three sources, one with 300 partitions.
One run on real processes fed 54,000 facts and 2,700 bad records through 400 partitions to a source and its standby. Each member was killed in turn, and the source twice, and the site was restored from an old backup while the standby was stopped. Every fact was stored once, and none was late.
Another upgraded a fleet of 1803a769 whose source had 40 partitions, after Kafka had deleted the records of one. The source went on from the converted offsets.
