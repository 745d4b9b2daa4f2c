# Runs are merged, and rows are packed, on spare threads

**The problem.** A twin merged its runs in steps of its own thread, and three rules decided how many: one for a new run, one for each append, and the upkeep's. Each step was a phase, and the last write of each file was waited for.
That was 4.8 s of 21.5 in [a backfill of 43 million facts](history-is-indexed-in-large-sorted-batches.md), while half of the cores were idle. At the full size a node wrote 120 to 150 MB a second, mostly for merges.

## The decision

A merge reads only files that never change, and a full segment never changes either. So `Workers.offer` gives the writing of such a file to a spare thread of the lane's pool, and `RunWriter` lets the owner take over at any block.

| rule | else |
| --- | --- |
| Only the owner finishes the file and changes the list of runs | the sweep deletes a finished file that nobody names yet, and readers see a list change |
| What a spare thread catches is thrown to the owner | a short file replaces its inputs |
| A save first waits for the rows that are being packed | the checkpoint lacks them |
| A merge must have written twice the bytes that were added since it began, or the owner helps with all workers | the runs pile up where the pool is busy, or where there is one core |
| A merge reserves its inputs' size on the disk, and a large one leaves 3 GiB alone | all arrangements merge at once when a backfill ends, each counting on the same room, and the twin slows its depots |

One rule of pace is left in place of three. The end of an arrangement's first backfill now starts its last merge at once, where two quiet checkpoints had to pass. The simulator's spare thread is done at once, and its owner hears of that later.

## What it gains

**By itself, next to nothing:** the rows came in 20.5 s against 21.5, which is within the noise. Packing and merging left the twin's thread (3.6 s to 0.7), but its other phases then had fewer helpers, and took longer.
We kept it because it lets the cores work during the programs' phases and the twin's bookkeeping, which are a larger part at 600 depots, and because no merge of a calm store lies in a close's way any more. Neither of those was measured by itself.

**Not built:** several threads for one merge. One merges about 14 million keys a second (from the profile), and the full size needs about half of that.
