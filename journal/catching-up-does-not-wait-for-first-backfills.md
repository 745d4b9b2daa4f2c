# Catching up does not wait for a program's first backfill

**Problem.** After the whole fleet was restarted with 3,011 programs in their backfill, the tally nodes answered 503 for as long as we watched.
A twin had caught up only when all its programs had. With ten new programs a minute that is never, so no node would become whole and no move would end either.

| option | why, or why not |
| --- | --- |
| Stop waiting after some time | A node with an old or empty disk would serve long before it has its answers |
| Excuse the programs that the checkpoint shows far behind | A checkpoint made while the twin is catching up shows all of them so, and a second restart would excuse them all |
| **Remember which programs have ever been live** | Chosen. The set is part of the checkpoint, so a copy inherits it |

A twin waits five seconds for all programs, and then only for those. One that started from nothing excuses only [those that were added after it began](bugs/steady-changes-kept-a-twin-from-being-whole.md).
No fact expires any sooner, since that goes by positions in the logs and not by this.

The test for a twin that starts from nothing found another defect. An emptied node that could not reach the catalog took the founding version for current, had no programs to catch up with, and served. It now waits for the catalog.
