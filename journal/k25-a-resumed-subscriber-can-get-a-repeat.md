# K25: a resumed subscriber can get a repeat (fixed in part)

**How it showed.** At another node, or after a restart, an answer from before the last `progress` came again. Nothing was lost, and the clients drop the repeat.

**Cause.** A cursor said what a subscriber has by a time, by the digests of at most 512 answers that ran ahead of that time, and by a position that only one run of one node could use.
With more than 512 it names none. And a row with two derivations can have a different stamp at each node.

**Fix.** Each entry of an answer log holds the sum of the hashes of the rows up to it, and a cursor has the sum at its position. A node whose log has the same sum there begins with the same rows, in whatever order, and goes on from that position.
That covers every restart on the same disk, and another node whenever no answer was overtaking another just then.

**Tests.** `RepeatAfterResumingTest`, and a mutant.

**Cost.** Nine more bytes for each stored answer, and twelve more characters in a cursor. A log from before the upgrade gets a random sum, so it matches only itself. Two different sets with one sum would lose an answer, once in 2^64 resumptions.

**What is left, and cannot be fixed.** A node that is cut off from the other tally nodes must go on streaming and telling `progress` (B3, P5), and may then die. Only the cursor can tell the next node what was delivered.
With `n` depots that each have one answer ahead of `progress`, that can be any of 2^n sets, and a cursor has a fixed size. So two sets share a cursor, and since nothing may be lost, one of the two subscribers gets a repeat. A test is marked as a known bug for it.

## Attempts to break it

We read the sums for a way to skip an answer, and found none: holes from expiry, copied logs, a row whose version is replaced, a log that a power cut shortened, and a return to the earlier build each give an equal set or no match.
The test that was a known bug now passes with as strict a check, and the new one shows what is left. The argument above holds for any cursor of bounded size.
