# The Kafka source stopped for records that it had read

**Found by** an independent, model-written test of the connectors.

**How it showed.** Kafka deleted records that the source had read, and was later restored from a backup. The source stopped with "facts may be lost", although none was.

**Cause.** After a restore the source goes back to the latest record of its trail that Kafka still has. The trail had been thinned without regard to the log's start, so the next record after the lost ones was a deleted one.

**Fix.** Each survey also asks where the logs start, and a trail keeps its two records on either side of that. The stored form is the same.

**What we dropped.** Going on from the log's start would be a guess: the restored Kafka may have taken new records and deleted them unread.

**What remains.** If retention passes the last matching record after the restore, nothing shows where the logs parted, and the source stops.

**Test.** `KafkaReplacedLogIT#recordsThatWereReadAreDeletedBeforeTheBackup`.

**Cost.** One more call to each leader in each survey, and up to two more checksums in a trail.
