# M15: an answer changed its version

**Found by** the check of promises.

**How it showed.** A row that two versions derive was delivered with version 2. A slow depot then sent the old version's fact, and the same node gave the row with version 1.

**Cause.** A log rewrote the entry, so that all nodes would agree in the end.

**Fix.** No entry is rewritten. Totals, catch-ups and answers that have waited for every depot also [wait for the old version](../a-change-stops-the-old-version.md#what-waits-for-the-old-version), so all nodes agree on those.

**Tests.** `VersionBoundariesTest.aSubscriberSeesTheVersionThatARowEndsWith`, which was marked as a known bug, and `CatchUpTest.aSealedRowBearsTheFirstVersionThatGivesItHoweverSlowThatIs`.

## Why nodes may still differ for a streamed row

Take `o(p) :- scan{parcel: p, status: "arrive"}`, edited at `T` to `"depart"`. Depot X has parcel A's arrival before `T`, and depot Y its departure after `T`. Tally nodes 1 and 2 each run a twin of its shard. We want three things:

1. a row bears a version that derives it, and a node never changes that;
2. a row that needs no close is given once one twin has its fact, whoever else is silent (I5, and "twins never coordinate");
3. all nodes give it the same version.

Let node 1 hear only X for a while, and node 2 only Y. Node 1 cannot tell this from a fleet in which Y has no such scan and node 2 is dead. There only version 1 derives the row, so by 1 and 2 it gives it with version 1. Node 2 gives it with version 2 for the same reason. That breaks 3.

| way out | what it gives up |
| --- | --- |
| Always the first version | 2: the new row waits for every depot to close past `T` |
| Always the last version | 2: the old row waits for ever |
| A quorum agrees on each such row | 2. It waits for no depot, but for a round of the catalog, and for ever without a quorum. Every streamed row of a program that was ever changed would pay, and so would those of one that will be |
| Rewrite the entry later, as formats 9 did | 1, and subscribers had still been given different versions |
| No `version` on such rows | the field, for all readers of streamed rows |

The guarantees of formats 9 did not promise the same `version` at every node for any answer. Today's promise it for all but these rows, so no promise became weaker. The check `same_versions` demanded more than that text, and held only because the logs rewrote entries.
