# Rows that could be read once emptied a reference

**Found by** an independent, model-written reading of the Java client. It was not shown on real processes.

**Cause.** A new owner of the office lacks a snapshot's rows, and the client reads them again. Rows from an iterator or a query's result then gave nothing, and the client ended an empty snapshot, which deletes every key.

**Fix.** If a later reading gives fewer rows than were sent, the client throws, and nothing is stored.

**Test.** `ClientFaultsTest.aSnapshotWhoseRowsCannotBeReadAgain…`, which fails without the fix.

**Cost.** A table that loses rows between the two readings makes the call fail too. Call it again.
