# D39: a lost office never returned, and good backups were refused

**Found by** independent, model-written tests of the admitted limits and of the operator's tools.

**How it showed.** Both members of the office lost their disks. Health said to write it off, the write-off said to restore it, and the restore said that it was an old copy. No reader of a reference ever answered again.
A backup with every fact and close was refused too, if a purge had run since, or another depot had joined.

**Cause.** A restored log must have every point that a twin has seen, and those include entries that the site writes by itself. Nothing could take the place of the office.

**Fix.** `accept-loss` lets the office begin anew, and the catalog keeps what an idle site has written by itself. [The decision](../a-lost-office-is-a-purge-that-keeps-nothing.md) has both.

**Cost.** An idle site under a manual clock makes one change of the catalog after a join, a purge or an expiry. A restored site says that it is an old copy only once it has heard from the catalog's quorum.

**What is left.** A backup is still refused if the site is lost within about a second of such an entry, during a purge, or after an expiry that carried facts or states.

**Tests.** `LostOfficeTest` with three mutants, and `RestoredSiteTest.aBackupFromBeforeAnotherDepotJoinedServes`.

**Two purges in a row.** An independent, model-written test found a backup refused long after both had ended. The second had begun within the second for which a site must be idle, and then dropped the first's entries before they were reported. A purge now waits for the report of the last one, for 5 s at most. `LostOfficeTest.alsoFromBeforeTwoThatFollowEachOther` has a mutant.

**The three that are left** were looked at again, and not fixed (`LostOfficeTest.orFromBeforeOneThatHasNotEnded`). The twins see an entry before the catalog can, so a report leaves a window however soon it comes, and to ask the catalog first would make a site wait for its quorum.
To report an unfinished purge, or an expiry that carried facts, needs a guard first: a copy with stand-ins must never take the real end from a partner whose disk comes back. The whole cure is to compare a backup by its facts and closes, and not by digests, and to let it leap past all that was seen, as [a lost office does](../readers-keep-their-state-when-the-office-is-lost.md). For the office the harm is now small, since it can begin anew from that very backup, and its readers go on.
