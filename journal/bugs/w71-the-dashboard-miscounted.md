# W71: the example's dashboard said that lost parcels had turned up

**Found by** an independent, model-written run of a month of the operations room.

**How it showed.** Every day over two weeks old showed all its parcels as turned up: 1,092 in the month, where a model had about 390. A parcel with two customers counted four alerts for two.

**Cause.** The query counted every deletion of a case, also its write-off after 14 days and an edit's difference. And it joined alerts to deletions one to many.

**Fix.** It joins each alert to the distinct parcels and deadlines with a deletion that came within the 14 days and waited for some close. An output of its own for parcels that turn up would be plainer, but would change the program that users have deployed, and what its subscribers get.

**Test.** `OperationsRoomIT.itsDashboardCountsEachAlertOnceAndOnlyScansAsTurningUp` runs the file's own query over one case of each kind. The two scripts broke on 9e5374a43.

**Cost.** A scan in the very millisecond of the write-off counts as the write-off.
