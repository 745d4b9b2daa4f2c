# A backup from after a close ahead was taken for an old copy

**How it showed.** A site closed ahead, was backed up, and stayed on for some seconds with no fact or close. It then lost both disks. The restored site never served, and had to be written off. It was enough that the fleet had a retention, or that the schema had grown.

**Found by** a tester of the operator's tools.

**Cause.** The owner went on writing entries of its own: expiries, the states of programs, and news of the schema. The twins saw those, and a restored log must pass through every point that they have seen.

**Fix.** A depot that has closed ahead, and has taken nothing later, leaves its log as it is (`PausePromise.isResting`). It expires nothing, and records a new schema only just before its next fact or close.
We did not let the check pass over such entries. A twin cannot tell what kind of entry it has been sealed past, and its places would lie beyond the end of the restored log.

**Test.** Two cases of `RestoredSiteTest`, with a mutant.

**Cost.** Facts outlast their retention while their depot rests, as they do when it is switched off.

**What remains.** A depot that has closed for ever still expires its facts, or it would keep them for good. And one that rests still lets a new depot join if no other does so within 15 s. A backup from before either is an old copy, and the runbook says so.
A tester of this fix found two more such entries: a setting of the depot's clock, and the id of a new Kafka topic. Both are acknowledged to a caller and must outlive a lost disk, so they cannot be put off, and a backup from before them does lack something.
The check cannot pass over any of these, for the reason above. That would take a new kind of point in the log, which twins and restored sites both understand, and we have not built it. `RestoredSiteTest` has a known bug for the join, the expiry and the clock.

**Tried by a tester.** On real processes with a retention, a resting site was backed up, a stream and a program on it were added, and its members and a tally node restarted. Answers went on, the backup restored the site, and it then took facts of the new stream and expired its old ones. Setting the depot's allowance while it rested still made the backup an old copy.
