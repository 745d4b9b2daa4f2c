# The Kafka source passed what a restored depot lacked

**How it showed.** A site took records while no tally node could see it, lost both disks, and was restored from an earlier backup. Its source went on from the offsets in Kafka, and closed over records that the depot no longer had, although Kafka did. That breaks C1.

**Found by** reading, and by a tester of the connectors on real processes.

**The cause.** The offsets lay only in Kafka, so they did not go back with the depot. A running source also repeated its close until some depot took it.

**The fix.** Before it commits past a fact, the source notes its offsets in the depot's log (`DepotOffsets`). Any backup then says how far it has the records. Each commit names the offset that the depot must have reached, and the source goes back to the depot's copy if that is short of it. If Kafka has deleted those records, it stops.
`DepotWatch` calls the depot twice a second. After a failed call, or 4 s with no reply, the source takes up its last commit as it does at a start. It tries a close or a note only once, and not after such a break.

**The test.** `KafkaRestoreIT` has a source that runs on, one that is restarted, and one whose records are gone.

**What it cost.** While facts flow, the source commits every ten seconds and no longer every second, since each note is an entry of the depot's log and two lines of its audit log. So a crash or a change of owner sends up to ten seconds of records again, and a crash may repeat as many rejects. A commit's metadata has two more numbers.

**Limits.** A depot has 8 KiB for such notes, so a source with over 256 partitions, where each topic counts as eight more, keeps none and warns of that. The depot does not check a close against the notes, so a source that is paused between its last look and its call, for the whole of a restore, could still make one close. `PausedSourceTest` is marked as a known bug for that. Its depot is a fake, so it shows only that the close is sent, with nothing by which a depot could refuse it.

**Tried by a tester.** The first case holds, and so does a restore under a running source and its standby, with three partitions. No scan was lost or late when the depot's members were killed or paused, with or without a spare.
