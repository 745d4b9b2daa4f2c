# N61: a finished pickup that was due next year barred every change

**Found by** an independent, model-written test of the known issues.

**How it showed.** An alert waited for each pickup's `due`, and read a reference as of that time. One pickup was due next year, and was delivered within the hour. Once it had expired, each edit, table and change of priority got 422.

**Causes.** The depots tell only the latest deadline of all facts, so the shards had to say which waits were open.

1. For `!cancelled{parcel: p} @ due`, the plan took the two waits in the order of the text. So the pickup waited a year for the office before its delivery could refute it.
2. A positive read came second already, but on another shard and with a join for the row that it found. Either made the shards say that they could not tell.

**Fix.** A read as of another wait's deadline now comes after that wait (`SplitAtPoints`). A step whose candidates have passed a wait that ends no sooner holds no open wait of its own (`PlanWays.trails`): its rows are due by a time that the change must not precede anyway. So it hides nothing, and nor does the join that fetches its row.

**Tests.** Four in `OrdinaryWorkAfterExpiryTest`. Two failed without the fix, and two hold that an open wait still gets its row, also while the office is behind. There is a mutant.

**Cost.** None was seen. Refuted candidates now leave before the read, and not after it.

**What is left.** A wait at the depots, and a read as of the pickup's own time, still go by the latest deadline of all facts. To ask the depots' engines would make each table need a reply from all of them.
