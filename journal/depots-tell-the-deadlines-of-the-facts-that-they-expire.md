# Depots tell the deadlines of the facts that they expire

**The problem.** A change [asks the shards](a-new-run-takes-over-the-waits-on-expired-facts.md) which waits are open on expired facts. They cannot tell for a wait at the depots, a join with a reference or of unordered facts, or a suspended program.
So from the first expiry on, such a reader got 422 for every edit and table, even if every pickup is due within a day. No reader of `due` could change its priority or be resumed.

**The decision.** Each depot tells the catalog the latest value of each open time column, for each step of the retention (`DeadlineSurvey`), and drops no fact before that.
`OldFactWaits` writes the rules out as ways, takes each fact of a way in turn to be expired, and bounds the way's waits by those values. If all have ended, nobody is asked. Otherwise the shards are, as before.
It reads no plan, so it holds wherever the rules run.

A change of priority or a resume that lacks facts now makes a new version of the same text, and so goes the same way.

## What lost
We built none of these.

| option | why not |
| --- | --- |
| Keep the facts of open waits, and their witnesses | It would replace the hand-over too. But a witness may lie at any depot, so all must hear of each open key before they drop anything. And an edit may join by another key |
| Hold all expiry back while a wait is open | One analyst's program and one wrong year would keep every fact, past what the operator has promised to erase. With a cap it needs the hand-over anyway |
| Ask the depots' engines, as the twins are asked | Exact, but each table would need a reply from all 600. And a row of two facts does not say how old the older one is |
| One latest deadline for each depot | A wrong year would bar changes for ever. With steps, it bars nothing once a program has given that fact up |
| Tell them at the moment of expiry | The catalog's floor rises first, so a silent depot's facts would be gone with no word. And a guard begins after the floor. So depots tell half a retention ahead |

- **Each report has all that the depot knows.** So a catalog that loses one has no gap. Facts that went untold, as under an earlier build, count as due for ever.
- **A private column is never told.** A wait on one has no bound.

## What the checker found
`ChangeChecker` had excused any refusal while a wait was open, or the old version was suspended. Now it excuses two: an edit of the lateness while a wait is open, and a suspended version with an expired scan that is still due.

| of 171 everyday chains, and 30 of minima | refused before | now | cause |
| --- | --: | --: | --- |
| a minimum within one depot | 7 | 0 | it waits at the depots |
| other minima | 7 | 0 | suspended, or a second wait |
| a daily count beside a wait for `due` | 4 | 0 | its catch-up guarded the count's facts, and not its window |
| a table that is read by a hidden column, with a lateness | 1 | 0 | the union of punctual and late facts hid the stream from `ColumnsForChanges` |

`VersionChain` now also restarts a version midway that has taken waits over. It hands them on to itself, as a resume does.

In 400 fresh chains of each of the two kinds with expiry, no row was lost or false, but 8 had a refusal that it no longer excuses. Two had a lateness and a computed deadline, so the candidate lacked `due`, which is mended.

## What is left
- The other six were [fixed later](bugs/edits-were-refused-for-facts-that-they-did-not-need.md).
- The deadlines are of all facts of a stream. One pickup that is due next year, even a finished one, bars a reader that cannot be handed over, until `--no-handover` gives it up. So does a feed that writes 9999 for no deadline.
- A `.state` reads all history, unless [its tuples all end](bugs/a-change-deleted-the-tuples-that-were-settled.md), and no deadline bounds that. Its tuples would have to be handed over as the waits are, and new rules could not be applied to their past.
- A reader of references could be handed over, if the reads that follow its wait are as of its deadline.
