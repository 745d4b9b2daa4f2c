# A node that lacked nothing copied every answer

**Found by.** An independent, model-written test of the product's limits, and a model-written review of its design.

**How it showed.** A tally node with a million answers was away for 8 s, while a program with no answers changed its priority. It then copied 35 MB, and gave 503 meanwhile. A resharding did the same.

**Cause.** A borrower never said what it had. For one log's gap it asked for every log of the lane from its first row, after all evidence. Three classes each had a search and a fetch of their own, so several such copies could run at once.

**Fix.** One `AnswerCopier` makes one copy at a time, for any of the four reasons. Each pull carries a `LogClaim` for the next 64 logs, so the lender keeps nothing between pulls.

| the lender leaves out | if |
| --- | --- |
| other programs' logs | the copy is for a gap, or for a log that stands still |
| the first rows of a log | they add up to the sum of the borrower's log, as it is now or as it was when the node started |
| the rows that the borrower's progress covers, as for a subscriber | the copy is not the merge after a write-off, where equal progress may hide different rows. Progress counts only up to the first stop of a version whose rows the log may lack |
| tombstones and the census of a state | the borrower has passed the lender's expiry, and has worked out each version's difference |
| all but the newest evidence of each series, up to a time | no log that lacks rows has an earlier progress |

A log that lacks something is now copied after standing still for 2 s, and not 20, since such a copy is small.

**Four more faults** lay in the same code.

- A copy gave up on a lender that replied, if the borrower had to refuse pieces for 6 s while it indexed.
- The pull that runs ahead had the same name after a refused piece as after its replacement. If the two ended at different places, the copy could skip what lay between. We found that by reading, when pieces came to depend on the claims.
- All totals that had waited for an old version entered the log in one step. Now 512 do.
- The review's loss of the Bloom filters was already mended, with the changes of states.

**Tests.** `MissedAnswersTest` has a change of priority, a resharding, an absence that outlasts the outboxes, and a silent depot. `ReturningNodeTest.aGapInOneProgramsLog…`, `FetchTest` and `CatchUpTest.manyTotalsThatHaveWaited…` have the rest. Five mutants.

**Gain.** The first test's node copies 21 bytes, where it copied 35 MB. In one run of each it was back after 7 s, and not 9, on busy cores.
In another run a node with 1,050,000 answers was killed under load, and missed 70,000 and a resharding. It copied 1.9 MB, or 27 bytes for each, and was whole after 4.5 s. Seven deploys at another node took at most 174 ms meanwhile.
In a later run a node with 323,000 answers was killed under load, and missed 84,000 and a resharding from 2 shards to 8. It copied 3.4 MB, or 41 bytes for each, and was whole after 6 s. Five deploys took at most 0.31 s meanwhile. That resharding ended after 47 s, with the node dead throughout.

**Cost.** A pull has up to 3 kB of claims. A copy for a gap no longer runs beside the merge after a write-off.

**What is still copied twice.**

- The rows beyond a log's progress, unless its sum matches. With several shards that needs the node to have stopped between bursts. It matters only while a depot is silent.
- After a write-off, each log whose rows differ in their set, from its start.

Both are known issues, with tests in `MissedAnswersTest`. A third case is mended: a program that was deployed meanwhile made the node copy all evidence. Its log now goes by the progress of the older ones, since any later close covers a need.

**Not built.** Hashes of the borrower's last rows would find the common prefix despite another order, at 8 bytes a row for an unknown number of rows.
