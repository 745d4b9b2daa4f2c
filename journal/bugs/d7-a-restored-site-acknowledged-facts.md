# D7: A restored site acknowledged facts that broke its closes

**Found by** the review of 08e68a77.

**How it showed.** After `tallymark restore` of an old backup, scans before a confirmed close got 200 until a twin contradicted the log. They were lost when the newer disk came back.

**Cause.** A restored store looked like that of a depot which had been switched off, and such a depot must serve while it is cut off.

**Fix.** `restore` marks the store. If the stronger copy of a pair has that mark, the owner runs a `RestoreCheck` before the two commit anything: the catalog must answer, and every twin of every
lane in use must open a flow without naming a point that the log lacks. An owner that copies a marked log takes the mark too. A partner that was not restored, and has as much, vouches for it.

**Test.** `RestoredSiteTest`, and `BackupIT` on real processes.

**Cost.** A restored site takes nothing while it is cut off, or while a twin is down and not yet replaced. There is one more key in the store, and an optional flag in the pair's `State`.

**What no check can show.** Facts that no tally node had heard of before both disks were lost. 

**Attempts to break it.** A whole backup was restored beside three lanes and two shards: of an open depot, of one that had closed ahead or for ever, and with a twin lost. Each served (`RestoredSiteTest`).

## Disks that are put back by hand

A member now gives its store the same mark as it opens it, on either of two kinds of evidence (`StoreWitness`).
`run/NAME.witness`, outside the data directory, names the store and its last durable write. That shows a volume that was rolled back, and an earlier disk.
The store's file `ORIGIN` names the inode and the time of birth of its `SYNCED`. That shows a copy, also one of the fleet's whole directory. A copy that an original witness calls up to date, as after a move to a larger disk, is not marked.
A [witness in memory](p2-a-name-passed-to-another-program.md#a-volume-that-went-back-with-its-witness) shows a volume that went back with both, while its machine ran on.

**Test.** `StoreWitnessTest`, and `PutBackByHandIT` on real processes.

**Cost.** Each sync writes 16 more bytes, which are not synced. If both members' data and witnesses are copied elsewhere, the site's first start there waits for the catalog and every twin.

**What is impossible.** Let every machine of a site be rolled back whole, by a snapshot beneath the file system, and start while its line is down. Each byte that its nodes can read, and each message that they get,
is then the same as if the site had been switched off at the moment of the snapshot. That site must acknowledge, since a depot that is cut off goes on. So the other one acknowledges too.
`RestoredSiteTest` keeps this case as a known bug. The facts stay on both disks, and the runbook's "Facts that an old copy took" gives them to the real log, which `PutBackByHandIT` follows.

A later reader asked whether the machine's boot id helps, as it does for [names](p2-a-name-passed-to-another-program.md). It does not: a power cut changes it as a rollback does, and a site that has had one must serve while its line is down (`aSiteThatStartsWhileItIsCutOffRefusesNoCall`).

**Attempts to break it.** By reading, none of these marks a sound store: a restart, a power cut at any step of `StoreWitness`, an upgrade, a full disk under the store or the witness, a refill, or a spare. A partner that is as strong vouches for one member's old disk, even while the site is cut off.
On real processes with no tally node, a site went on acknowledging after restarts, an old disk and an empty one at each member in turn, a move of both to other directories, and the loss of both witnesses.
One needless wait is left. If a member's data is copied to another machine without its witness, and has an entry that its partner lacks, the site waits for the catalog and every twin.
[A backup that lacked only facts which had streamed](a-backup-can-lack-facts-that-streamed.md) did pass the check, and no longer does.

## Machines that are rolled back while their line is up

The argument above needs the line to be down. With the line up, such a site still acknowledged from the moment that its members found each other until a twin had opened a flow.
Members that have both just started now run the same check before they take a call. It ends when every twin has agreed, within 200 ms of the first that does, or after 1.4 s. That also gives the old machines of [moved members](d10-a-moved-nodes-old-machine-returned.md) time to be refused.

**Test.** `RestoredSiteTest.machinesThatWereRolledBackWholeAcknowledgeNothingIfTheirLineIsUp`, and `aSiteThatStartsWhileItIsCutOffRefusesNoCall` for the ordinary case.

**Cost.** After both members have restarted, the first acknowledgement comes a round trip later, or 1.4 s later if the site is cut off. Calls wait meanwhile, and are not refused. The pair's `State` has one more flag.

**An attempt to break it.** The simulator's later drills put the machines of random sites back to random moments, and seed 20025084 had a fact acknowledged with the line up. Those disks were from after the log was created and before it was known to be registered, like an image of a new site.
The members then meet twice, and by the second time one of them no longer counted as just started. `FreshImageTest` shows it.

Two scripted attempts broke the first fix for that, and each had a close confirmed with the line up:

- The owner kept in memory that the check was owed, and forgot it if it restarted between the two meetings. Now a member counts as just started until it has been in step on a registered log.
- On disks from before the depot's admission, the site's own catalog said that no twin reads it, so the check passed at once, and the site served as soon as the catalog's news came. The check now waits for the admission, without which the site takes no call anyway.
  So a new site whose members both restart before it is admitted serves up to 200 ms and a round trip later.

`FreshImageTest` has both, and they failed before.

**Attempts to break it.** On real processes, three such returns with no mark, and a scanner that called every 10 ms, gave no 200. The newer disk then brought the site back.

A second reader checked the mutant "a site goes on from old copies of its log". Its new test starts the site while the line is down, so only the feed's own check can stop it.
