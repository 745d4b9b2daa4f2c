# Salvaged facts counted twice under a lateness

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** A stream had `late 6h`. A site was lost, and its backup was given to the successor as the runbook says. Ten parcels that were each sold once were then reported as sold at two depots, with no label.

**Cause.** The running programs keep the lost site's facts. The successor took the same facts under its own name as late ones, and the lateness made them count.

**Fix.** `salvage` adds `_salvaged_from` to each line that it gives to another depot. If that site is written off, the fact is late whatever its time, and is recorded as of a time beyond every running program's lateness (`SalvagedFacts`). It is stored, and the reply says that it is too late. If that time is over 31 days ahead, the call is refused.

The first fix had no mark, and guessed: a late fact counted as salvaged if its clock was from before the successor joined, and from before a site was lost. Under a manual clock that missed the facts which the lost site had not closed. They were punctual at the successor, and counted twice with no lateness at all. It also kept a handheld's own old scans from counting. The guess is deleted.

| option | why not |
| --- | --- |
| `salvage` holds such facts back until the lateness has passed | It reads only a backup, and knows neither the programs nor the successor's time |
| The successor joins above the lost site's latest fact | No twin knows that time, since rows need not carry their clock. One wrong date would also make the successor's own scans late |
| An option of `ingest` | Whoever forgets it, or posts the file, gets the wrong answer |
| Mark only what the backup has not closed | A site that is cut off can have closed what the fleet knows only as open |

**Cost.** A salvaged fact that the shards never had does not count either. `ingest` says so, and exits with 5. Marked lines take the depot's slower parser.

**Tests.** The two of `SuccessorTest` on salvaged facts, each with a mutant, and `WriteOffIT`. The first now sends the mark, and also expects a handheld's old scan to count. `BackupIT` expects the field.
