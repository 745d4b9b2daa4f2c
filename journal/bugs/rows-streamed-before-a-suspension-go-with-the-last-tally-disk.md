# Rows that streamed past a suspension went with the last tally disk

**Found by** the model-written promise check, scenario `pair`, seed 71, at bf1417a25, and `moves`, seed 5401: "an answer that was delivered is not at a node in the end".

**How it showed.** A program that streams had a progress of 11,501, and had delivered five rows with later stamps, from a depot that was ahead. It was suspended, and then replaced from 15,750, so its first version stopped at 11,501.
Later both tally nodes lost their disks. The rebuilt logs had that version's rows through 11,501, and not those five.

**Cause.** A rebuild planned each version up to its successor's `stoppedAt`. Which later rows had come by then depended on timing, and only the answer logs knew.

**The kind is wider than streamed rows.** A shard that was not suspended goes on giving alerts, a scheduled version streams before it begins, and a catch-up can be stopped half-way. `Overrun` stands for all of them.

**Fix.** A change that stops a program early holds all its answers behind the fence, and stores the greatest stamp that any node had. A log that was not asked by that change, and has not copied one that was, has a gap there.
If no node can fill it, the old version runs again, as a catch-up in its own name.

| choice | else |
| --- | --- |
| The rerun ends at that stamp, by guards in its rules, and has 100 times the quotas | a runaway works through all later facts, and is suspended again |
| A mark in each log says that it has those rows | a program that was suspended before its first progress leaves no gap in time. That is the usual runaway |
| Its rows are stamped like the successor's catch-up | a subscriber whose progress lay in the suspension is owed a row as a catch-up, and skips it as covered |
| It gives no total, and no change of a state | a key whose total came from the successor gets a second one |

| not built | against it |
| --- | --- |
| Rerun up to the change, and store nothing | days of a runaway's rows that nobody was sent, even if none had run ahead |
| Store digests of the rows in the catalog | they have no bound, and depots could test guesses against them |
| Tell subscribers that the answers have expired | it withdraws more than is lost |

**What stays unknowable.** If the old version had given a total past its progress, the rebuilt log has the successor's for that key. The guarantees say so.
A rerun that needs over 100 times its quotas, or finds no room, is suspended like any run, and its author chooses.

**Tests.** Seven in `CatchUpTest`, and the mutants named `overrun:`. The rerun of a stopped catch-up has no test of its own.
