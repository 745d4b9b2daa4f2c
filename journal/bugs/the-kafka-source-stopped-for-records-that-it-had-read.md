# The Kafka source stopped for records that it had read

**Found by** an independent, model-written test of the connectors.

**How it showed.** Kafka deleted records that the source had read, and was later restored from a backup. The source stopped with "facts may be lost", although none was.

**Cause.** After a restore the source goes back to the latest record of its trail that Kafka still has. The trail had been thinned without regard to the log's start, so the next record after the lost ones was a deleted one.

**Fix.** Each survey also asks where the logs start, and a trail keeps its two records on either side of that. The stored form is the same.

**What we dropped.** Going on from the log's start would be a guess: the restored Kafka may have taken new records and deleted them unread.

**What remains.** If retention passes the last matching record after the restore, nothing shows where the logs parted, and the source stops. A real broker showed that, and `TrailCheckTest` has it as a known bug.

**Why that has no fix.** Let the trail have records 0 and 60, and let the log now begin at 30, with another record 60. If the backup ended at 40, nothing is lost. If it ended at 20, ten new records were deleted unread, and to go on would give false alerts.
Kafka's replies can be the same in both cases: epochs repeat after a restore, and producers choose the timestamps. Only a checksum of a record from 30 to 39 tells them apart. Retention can end at any batch, so the source would need a checksum of every batch that Kafka keeps, and a depot's room for offsets is bounded.

**Test.** `KafkaReplacedLogIT#recordsThatWereReadAreDeletedBeforeTheBackup`.

**Cost.** One more call to each leader in each survey, and up to two more checksums in a trail.
