# A backup from after a close ahead was taken for an old copy

**How it showed.** A site closed ahead, was backed up, and stayed on for some seconds with no fact or close. It then lost both disks. The restored site never served, and had to be written off. It was enough that the fleet had a retention, or that the schema had grown.

**Found by** a tester of the operator's tools.

**Cause.** The owner went on writing entries of its own: expiries, the states of programs, and news of the schema. The twins saw those, and a restored log must pass through every point that they have seen.

**Fix.** A depot that has closed ahead, and has taken nothing later, leaves its log as it is (`PausePromise.isResting`). It expires nothing, and records a new schema only just before its next fact or close.
We did not let the check pass over such entries. A twin cannot tell what kind of entry it has been sealed past, and its places would lie beyond the end of the restored log.

**Test.** Two cases of `RestoredSiteTest`, with a mutant.

**Cost.** Facts outlast their retention while their depot rests, as they do when it is switched off.

**Tried by a tester.** On real processes with a retention, a resting site was backed up, a stream and a program on it were added, and its members and a tally node restarted. Answers went on, the backup restored the site, and it then took facts of the new stream and expired its old ones. Setting the depot's allowance while it rested still made the backup an old copy.

## Entries that cannot be put off

**How it showed.** The backup was still an old copy once the site had let a new depot join, had its clock set, or been told of a new Kafka topic. So it was once a site that had closed for ever had expired facts.

**Found by** a tester of the fix above, and by reading.

**Cause.** Each of those is an entry that the twins see, and that must be written at once.

**Fix.** The backup is brought up to date. Until the depot takes a later fact or close, its owner copies such entries into the catalog, each with the point that it follows (`TailReporter`, `LogTail`).
A member whose log may be old takes each one that follows its own end. The digest shows that the result is the very log that the twins have seen, so the check is as strict as before, and the setting or the topic's id is not lost.

**Test.** Five cases of `RestoredSiteTest`, with a mutant.

**Cost.** The catalog has one more kind of change, which is not made while a voter runs an earlier build, and up to 32 KiB more for a site. A restored site that had closed ahead hears the catalog before it heeds a twin.

**What remains.** A program's state may hold private values, and so cannot go into the catalog. A depot that has closed for ever writes such states before it expires facts, so switch it off before you back it up.
A backup is also an old copy if both disks were lost before the catalog had heard of a later entry, or if those entries took over 32 KiB. `RestoredSiteTest` has the first as a known bug.

## A restart wrote the schema again

**How it showed.** Once the schema had grown, one restart of a quiet or retired depot made its complete backup an old copy.

**Found by** a tester of the operator's tools.

**Cause.** Each session began by putting the schema in the log, although the log had that revision.

**Fix.** The store says which revision the log has (`LastSchemaNews`), and a session then repeats it only before its first fact or close.

**Test.** `RestoredSiteTest.aRestartAfterTheSchemaHasGrownDoesNotMakeABackupOld`.

**Cost.** One more key in the store. A store of an earlier build lacks it, so its first session repeats the news once more.

**Tried by a tester.** A retired depot's backup stayed good through a restart after the schema had grown. One that 08e68a77 took of a retired depot was an old copy after the upgrade, if the depot was listed or the schema had grown. A member whose partner was dead refused a backup while it ran, and gave one that restored the site once it was stopped.

**Tried by a tester.** On real processes a resting site had its clock set twice after its backup, and was then restored into each member in turn, also beside a depot and a tally node of the earlier build. It took the entries from the catalog, served, and answers went on. So did a retired site that had restarted since its backup.

**Tried by a tester.** Backups that 08e68a77 took now outlast the upgrade: of a listed depot that had retired or closed ahead, and of a retired one after the schema had grown. A retired depot served two new columns and a new stream through a restart, the loss of one disk, and restores from before and after that growth. With a retention, only the backup from before its expiry was an old copy, as *What remains* says of programs' states.

**The simulator's drill had to change.** It demanded that every site on old machines stops. In seed 20029603 the old disks lacked only a clock setting, which they took from the catalog, and the site served with the very log that it had had.
The drill now lets a machine lead only if its disk has all that was ever committed, by the record's digest. `unlessTheCatalogHasAllThatTheyLackAndTheyGoOnWithTheSameLog` pins the case.

A tester read that the catalog took a report of any size from a depot. It now refuses one of over 256 KiB (`theCatalogRefusesATailThatNoDepotWouldReport`, with a mutant).
