# Salvaged facts counted twice under a lateness

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** A stream had `late 6h`. A site was lost, and its backup was given to the successor as the runbook says. Ten parcels that were each sold once were then reported as sold at two depots, with no label.

**Cause.** The running programs keep the lost site's facts. The successor took the same facts under its own name as late ones, and the lateness made them count.

**Fix.** A depot records a late fact as of a time beyond every running program's lateness, if its clock is from before that depot joined and from before a written-off site was lost (`SalvagedFacts`). It is stored, and the reply says that it is too late. If that time is over 31 days ahead, the call is refused.

| option | why not |
| --- | --- |
| `salvage` holds such facts back until the lateness has passed | It reads only a backup, and knows neither the programs nor the successor's time |
| A mark on each line | Exact, but `ingest`, the clients and the depot's parser would all have to carry it |

**Cost.** A handheld's own scan from before the loss, which the lost site never got, does not count at the successor either. Nor does a salvaged fact that the shards never had. `ingest` says so, and exits with 5.

**What is left.** A salvaged fact that is later than the successor's join is taken as a punctual one, and counts twice if the shards had it. That needs a manual clock, or a fact dated far ahead. The depot cannot tell it from a fact of its own, so only the mark would mend it.

**Tests.** `SuccessorTest.aSalvagedFactIsKeptButDoesNotCountAgainThroughALateness` with a mutant, and the known bug after it.
