# Facts expired while the office was lost

**Found by** the author of [the lost office's restart](../a-lost-office-is-a-purge-that-keeps-nothing.md), a model, from its design.

**How it showed.** The office was lost for longer than the retention. Once it had begun anew its readers stayed suspended, and the facts of the outage got no answers.

**Cause.** A reader is run again from its progress, which stood at the office's last close. The depots let the later facts expire, since the twins had saved them, but the new run cannot use that state.

**Fix.** A member that finds no copy of the log tells the catalog (`ReportLostOffice`). While that stands and any program reads a reference, no depot asks for further expiry. The next owner takes it back after five minutes.

| option | why not |
| --- | --- |
| Hold expiry whenever a reader's progress is behind | An office that is only off would stop all expiry, which was N59 |
| Take it back when the new log begins | The readers are refused and resumed only after that, and expiry would leap first |
| Take it back when no run is left from before the loss | A reader that cannot be resumed would hold expiry for good |

**What is left.** While no member runs, nothing tells a lost office from one that is off. The cure for that, and for the second row of the last millisecond, is to let a reader keep its state: the twins would delete each key that they hold, and then take the new log. That was not built, since a blinded test or a state has its own copy of the rows.

**A smaller cure for the millisecond, worked out on paper.** A read `@ t` needs the office only through t − 1. So at the lost close C the old run has given all rows stamped C + 1, and `Gauge` could say so, and the reader would go on from there. But a program that also reads `@ t + 1` has not given them all, and would lose a row where it now gets one too many. No analysis says that all of a plan's waits for the office lie below its stamps.

**Tests.** `LostOfficeTest`, with a mutant. Its known bug about expiry now has the members away.

**Cost.** While the office is lost, facts outlast their retention at the depots.

**Since then** readers [keep their state](../readers-keep-their-state-when-the-office-is-lost.md), which cures both, and `ReportLostOffice` is gone.
