# D1: One passing I/O error condemned an intact store

**How it showed.** One `fdatasync` failed with EIO at each member of a site, and both set their stores aside. The same at every tally node lost delivered answers.

**Found by** a tester of durability, who made calls to the disk fail.

**Cause.** `RocksStore` took any error of the device for damage, and `Supervisor` set the store aside on that one report.

**Fix.** An error of the device has its own kind, and the node starts again on the same store. `Condemnation` sets a store aside only if a second reading of all of it finds damage,
if the same damage is reported a third time, or if a file stays unreadable for 90 s while the disk takes writes and serves other reads. A write that fails never condemns.
RocksDB calls a file that it cannot open a corruption, as when there are no file handles left. That no longer counts either.

**Test.** `PassingErrorsTest`.

**Cost.** A damaged store is read once more before the refill begins. A bad sector keeps its node out for 90 s.

**Attempts to break it.** A disk that failed every read for 90 s, but took writes, still had its intact store set aside. A store now counts as unreadable only if some file of it, and a new one, can be read.
`PassingErrorsTest.oneUnreadableFileCountsAgainstAStoreButADiskThatReadsNothingDoesNot` shows it. Errors that hit only some files for that long still pass for bad sectors.

## Errors that last, and pass after all

One node cannot tell those from bad sectors, since its reads fail alike until the moment that they stop. So being wrong must lose nothing.

| how it showed | fix | test |
| --- | --- | --- |
| Two members that had set such stores aside stayed stopped until a restart | a damaged store is opened anew every 10 s while it is needed, and asked again where its log ended | `DamagedDirectoryTest`, `MendingTest` |
| Tally nodes on shared storage all set intact stores aside, and lost answers | a tally node keeps a store that is only unreadable while another's health names an error of the device | `PassingErrorsTest` |
| A mended site had an empty ledger of disclosures | a node merges what its damaged stores have of the ledger as it starts | `LedgerTest` |
| A member with a new disk said `"checked": true` before it had the ledger (K33), so its partner's disk could be taken away too soon | it says so only once the ledger is synced | `LedgerTest` |

**Cost.** Two tally nodes with real bad sectors at one time wait until the operator moves one store away. A ledger's entry that is damaged at both members is still lost.

A tally node also gave up its store when no other answered at all, as when shared storage keeps them from starting. Each could then do so in turn. It now waits in that case too (`HealthProbeTest`).

**Why two tally nodes must wait.** Until the errors stop, the reads of two nodes with bad sectors fail exactly as those of two nodes whose errors will pass. In the second case the two stores may hold the only copies of a shard's state and of a confirmed change of the catalog.
A rule that gave either up after some time would lose those whenever that node's errors pass later and the other's do not. So only the operator, who can look at the devices, may choose.

A second reader found one more cost. A node asks the others at the addresses in its own `config/`. If all of them have moved since, none answers, and it keeps an unreadable store until it gets the new configuration or the operator moves the store away.

## A store that could not be looked at was begun anew

**How it showed.** Every node of a fleet met errors of five kinds at once, in fourteen rounds, in writes, reads, syncs, opens, listings and look-ups of files. Thirteen rounds lost nothing.
In the last, `access` failed with EACCES while the nodes opened their stores. All four intact stores were set aside, and the depot then served an empty log, so 11,343 acknowledged facts and every answer were gone.

**Causes.** RocksDB takes a `CURRENT` that it may not look at for a missing one, and wrote that of a new store over it. And with the catalog lost too, nothing said that the depot had ever had a log.

**Fix.** RocksDB may create a store only if the directory's listing has no `CURRENT`. An owner begins no log while a store that it has set aside shows that the depot had one.

**Tests.** `PassingErrorsTest` and `MendingTest`.

**Cost.** Such a site stops until its facts have been salvaged and the damaged stores moved away.

## A site passed for a new one although a partner's store showed its log

**How it showed.** Every tally node and a site's owner had empty disks, and the replica had only a damaged store. The site registered a new log, and served it empty.
So it did if the damage covered the record of the node's standing, or if only a spare had the old log.

**Found by** reading the fix above.

**Cause.** The owner looked only at its own damaged stores, and took one that it could not read for one with no log.

**Fix.** Each node tells a peer that has no entries whether its disk shows an earlier log. A damaged store does, unless it is certain to have had no registered one.
The owner begins and registers no log while any node of the site says so. It waits for its replica's word, and up to 2 s for each spare's. A replica also refuses such a log itself, since an owner of an earlier build does not ask.
Once the catalog's backup is restored, the site is mended as usual.

**Tests.** `MendingTest` and `NewSiteTest`.

**Cost.** A beat has one more flag, which earlier builds ignore. A new site whose spare is down serves 2 s later. A site that never had a log, and has a damaged store that cannot show that, waits until the operator moves the store away.

**What it does not cover.** If both members' machines are new, the catalog is lost, and every spare is down or empty too, nothing that runs at the site has any trace of the log. It is then like a new site, which must start. A spare that returns keeps its copy, and says that it holds another log.
Waiting for every spare would mend the case of one that is down, but no new site could then start until its dead spare was removed. We kept the start. `NewSiteTest` has both cases, the first as a known bug.

**Tried by a tester.** After a rolling upgrade of real processes under load, every tally node and both members of a site lost their disks, while a spare kept its own. The site began no log, and said that every copy is lost.

## A site passed for a new one although its machines had held its log

**How it showed.** The catalog and both members' data directories were lost, and no spare could tell of the log. The site registered a second one, and the backup of the first was then refused.

**Found by** reading the fix above.

**Cause.** All that showed an earlier log lay in the data directories.

**Fix.** A member that has a registered log says so in its witness, `run/NAME.witness`, which lies outside them. That counts like a damaged store. It names the fleet, so it means nothing to one that is founded in the same directory later.

**Tests.** `NewSiteTest.norIfTheWitnessOfAMemberOutlastsItsStore`, and `StoreWitnessTest`.

**Cost.** To begin a fleet again on purpose with the same `config/`, delete `run/*.witness` with the data.

**What is impossible.** If the witnesses are lost too, each byte that the members can read, and each message that they get, is the same as at a new site whose spare is down. That site must start, so this one does.

**Tried by a tester.** On real processes a fleet was founded again in the same directory after all of it was deleted, after only its configuration and data were, and after only its data and witnesses were. Each time the site began an empty log and served. Only the tests above cover a site that has nothing left but a witness.
