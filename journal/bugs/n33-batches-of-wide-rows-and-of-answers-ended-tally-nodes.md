# N33: wide rows, or a burst for many subscribers, ran tally nodes out of heap

**Found by** independent, model-written tests of the store and of load, on real processes.

**How it showed.** With 1,040 stored facts of 390 KB, a second program ended both twins, and again after each restart. And 1,000 alerts for 3,000 subscribers ended a node with 512 MiB.

**Cause.** Both bounded a count, and not bytes. A merge copied 1,024 rows at once, and a sift or a threshold took 256. Each subscriber read its own batch, and kept it uncounted until the disk had synced.

**Fix.** Rows leave an arrangement about 1 MiB at a time: `RowScan` for copies, and `ArrangedTable.rowsThatFit` for engines. A wide row also costs a slice more fuel, and fills a `KeyCache` as several rows do.
A lane's subscribers hold at most a 64th of the heap before the sync (`PollRoom`), and the others wait their turn with nothing. We chose that over counting them in `ReplyMemory`, which would cut off subscribers who read as fast as they can.
What each remembers for its cursor (`Ahead`) now lies in two arrays, and the uncounted part of a question follows the heap.

**Not bounded in bytes.** The keys of one batch are still fetched together, so that can take 256 times the longest symbol.

**Tests.** `WideRowsTest` and `LongRepliesIT#aBurstOfAnswersForManySubscribersEndsNoNode`.
