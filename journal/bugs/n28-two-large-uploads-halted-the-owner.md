# N28: two large uploads halted a site's owner at every start

**Found by** an independent, model-written test of sites.

**How it showed.** 22 MB of scans were followed by 22 MB of late scans. When another node had to fetch them, the owner halted with "a message fits a frame", and again at each start.

**Cause.** A call's punctual and late facts are two entries, which must travel together. `Log.sameCall` took any two such entries in a row for one call, whatever their size.

**Fix.** They count as one call only if one call could have held them. A mark in the entry would be exact, but stored logs have none, so this bound would be needed beside it. Two small calls that travel together do no harm.

The first draft compared the entries' weight in memory with a constant. That could have split one call of very many short rows, so the bound is in the bytes that the call's own limit counts.

**Elsewhere.** The other entries that travel together are carried facts and their expiry. `AgedPrefix` bounds those by one entry or 256 KiB.

**Test.** `LogTest.twoLargeCallsInARowTravelApartAndOneTravelsWhole`.

**Cost.** None.
