# K25: a resumed subscriber can get a repeat (fixed in part)

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** At another node, or after a restart, an answer from before the last `progress` came again. Nothing was lost, and the clients drop the repeat.

**Cause.** A cursor said what a subscriber has by a time, by the digests of at most 512 answers that ran ahead of that time, and by a position that only one run of one node could use.
With more than 512 it names none. And a row with two derivations can have a different stamp at each node.

**Fix.** Each entry of an answer log holds the sum of the hashes of the rows up to it, and a cursor has the sum at its position. A node whose log has the same sum there begins with the same rows, in whatever order, and goes on from that position.
That covers every restart on the same disk, and another node whenever no answer was overtaking another just then.

**Tests.** `RepeatAfterResumingTest`, and a mutant.

**Cost.** Nine more bytes for each stored answer, and twelve more characters in a cursor. A log from before the upgrade gets a random sum, so it matches only itself. Two different sets with one sum would lose an answer, once in 2^64 resumptions.

**What is left, and cannot be fixed: a row with two derivations.** Take `seen(p) :- scan{parcel: p}` and two depots. A subscriber has had a `progress` through 1,000 at one node, with a row for each parcel that the first depot scanned by then.
It resumes at a node that has not heard the first depot or that node, and the second depot now scans parcel P. If P is new, its row must stream at once (B3, B7). If the first depot had P, the row is covered and must not come (A4).
Only the cursor can tell the two apart. The first depot's parcels can be any of 2^n sets, and a cursor has a bounded size, so some two sets share a cursor. Nothing may be lost, so one of those subscribers gets a repeat.

**Over 512 answers ahead of `progress`** may come again too, at a node that got them in another order. No `progress` has covered those, so A4 allows it. We once argued that no cursor could prevent that, since `n` depots give 2^n sets. That holds only for more depots than a cursor has bits.
For 600, a place in each depot's log would fit, but every answer would have to carry the places that it follows from, through each join and shard. We have not built that. Each case has a test that is marked as a known bug.

## Attempts to break it

We read the sums for a way to skip an answer, and found none: holes from expiry, copied logs, a row whose version is replaced, a log that a power cut shortened, and a return to the earlier build each give an equal set or no match.
The test that was a known bug now passes with as strict a check, and the new one shows what is left. 


**An attempt on over 512 answers ahead.** We let a node look for the rows of its log whose hashes make up the difference from the cursor's sum, and send only those. It looked for one or two, and the known-bug test passed. With three new rows all 600 came again.
Each further row multiplies the search, and the chance of a false match that loses an answer, by the length of the log. Any sketch of a fixed size has such a limit, so we undid it.

**A later reading.** The argument for two derivations holds. The node could hold back P until it has heard the first depot, but it would have to hold back every new row with it, against B3.
A node that has heard both depots could in principle know better. But the twin drops the second derivation as a repeat, so the answer log never learns its earlier time.

## A node that has heard both twins

**Found by** reading the paragraph above.

**Cause.** If two nodes have different stamps for a row, then some twin has sent each of them, and every node reads every twin. But the log dropped the second copy unseen, even if its stamp was the earlier one.

**Fix.** A node remembers the stamp and the position of each recent answer. A copy with an earlier stamp, and the same version and need, takes the stored answer's place, as if it had come first (`Tail.preferEarlierStamp`). The subscriber's `progress` then covers it.

**Test.** `RepeatAfterResumingTest#aNodeThatHasCaughtUpKnowsThatTheProgressCoveredIt`, with a mutant.

**Cost.** Each recent answer takes 16 more bytes of the same 16 MiB, so fewer are remembered. A copy with an earlier stamp costs a read and a write. Nothing changes on disk or on the wire.

**What is left.** The row still comes again if the other twin is never heard, if its copy has another need, or if it comes after a restart of the node or a few hundred thousand answers later.

**Tried by a tester.** On real processes, a node that had 3,000 rows with late stamps sent none of them again once it had heard the other twin, also after a restart and after they had expired. The build of 08e68a77 sent all of them again. Twelve subscribers that changed nodes under cuts, delays and kills lost no row, and the six that counted got no repeat that a `progress` had covered.
