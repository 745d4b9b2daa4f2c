# D37: a retry undid a later change

**Found by** independent, model-written tests of the office, of Kafka's faults, and of a record of clients' requests.

**How it showed.** A deleted customer came back when one line of an earlier request was sent again under its `Idempotency-Key`. The same followed a purge of a first load, and an unclean election, after which 63 of 200 came back. A deletion that was retried across a new column deleted a later row.

**Cause.** The mark of a line hashed its place in the request, and lasted only as long as its row. A deletion is blank in a new column, which changed its hash. The Kafka source went back to its last matching checksum, and sent what followed as new.

**Fix.** [Receipts by what a line says](../the-office-keeps-a-change-until-it-is-closed.md#a-line-is-known-by-what-it-says), which purges carry, and which are dated by the time of day. A deletion is known by its key. The source [goes on at the end of the epoch](../the-office-keeps-a-change-until-it-is-closed.md#kafka).

**Tests.** `OfficeModelTest`, `OfficeChangesTest` and `UncleanElectionTest`, with their mutants.

**Cost.** About ten bytes for each line, for as long as facts are kept. A retry is not recognized across the upgrade.

**Across the upgrade.** That cost is gone. The old marks are still in the rows and the index, so `Format10Marks` works out an undated line's old mark while the index has any. `StoredFleetsIT` has no keyed request, so this was checked on real processes of both builds.
