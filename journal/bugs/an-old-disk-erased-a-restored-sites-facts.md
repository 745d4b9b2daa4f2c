# An old disk erased the facts of a site that had been restored

**How it showed.** A site was restored as the runbook says, and then acknowledged 100 facts. Later one member was started on its disk from before the restore, or an earlier backup was restored into it. Its whole partner halted, and at its next start cut its log back to the old one. The 100 facts were then on neither disk, which breaks B1 and F1.

**Found by** a tester of the operator's tools, on real processes. It showed after a restore from a member's backup, from a spare's, and from damaged stores, and not at a site that had never been restored.

**The cause.** Of two copies, the one with the later term wins. Each restart raises the term, and a restore takes it back to that of the backup, or to 1. So copies from before the restore outweighed the live log.

**The fix** has three parts.
- A pair that goes on from a restored log first has the catalog start a new epoch. Its terms are above all earlier ones.
- A whole copy that has all of the other, and more, is taken whatever its term. That covers machines that were rolled back with no mark of a restore, and sites that an earlier build restored. The extra entries were either committed, or are calls whose outcome was unknown.
- If two whole copies end differently, and only the stronger is marked as restored, the owner holds its own against all twins before either is touched. If its own lacks something, it takes the other. If neither does, the one with no mark is taken. This part came after the attempts below: the second showed that a backup in the owner won while no twin had seen the later facts.

**The test.** The cases of `OldDiskAfterRestoreTest` fail without the fix, and each part has a mutant.

**What it cost.** A restore makes one change to the catalog, and asks the twins twice. `Hello` and `State` each have one more field at their end, which earlier builds ignore. Beside such a build, an owner does not learn that its replica's copy goes further. A backup that ends differently from its live partner now waits for the catalog and every twin.

**Tried by a tester.** On real processes, the fix as first written held with a node killed as the new epoch began, at a depot that had left, with old disks that were longer than the live log, and through a rolling upgrade.
It did not hold where the old copy had an entry that the live log lacked, and the live terms were not above its own: after both machines were rolled back whole, or after the catalog too was restored from before a failover.
The whole owner then cut its log back at its next start, and 100 of 101 facts were on neither disk, in both runs of each case.

**Tried by a tester.** On real processes the third part held where the twins had seen the later facts, but a backup in the owner erased 100 that had been acknowledged while the tally node was down. Since the copy with no mark is preferred, those runs lose nothing, with or without a restart of the replica, and nor does one after a restore of the whole fleet.

The third part has a price, which a tester found by reading. If both disks are changed at once, one for a fresh backup and one for an unmarked old snapshot that ends differently, and no twin has seen anything that tells them apart, the snapshot wins. The backup's files are not touched, so its facts can be salvaged.

## A snapshot from the abandoned time

**How it showed.** Both machines were rolled back whole, past an entry that no twin had seen, and the site went on. One machine was then put back whole to a snapshot with that entry. It bore no mark and had the later term, so its partner cut the newer facts off its log, and they were on no disk.
A spare that held the only copy of facts which both members had lost overwrote them in the same way.

**Found by** a tester of the fix above, and the spare's case by reading.

**The cause.** By their terms the two copies look like the usual case, in which the stronger is live and the weaker has an entry that was never committed. Nothing else was asked before the weaker was cut, and what was cut was deleted.

**The fix.**
- When each of two copies has entries that the other lacks, the owner asks the twins before it touches either. A copy that lacks what they have seen gives way, whatever its term. The usual case waits at most 1.4 s for them.
- Each node records the last point that it knows to be committed (`LastCommit`). If the stronger copy lacks the weaker's, that proves a rollback. The site then waits for every twin, and if they refute neither copy, takes the one that was in step later. Only this last step goes by the time of day.
- No fact leaves a log without being kept in the store (`SetAsideFacts`), where it stays until it would have expired. The node logs that, warns in its health if it knows the facts to have been acknowledged, and `salvage --set-aside` prints them.

**The tests.** `OldDiskAfterRestoreTest`, from `norDoesASnapshotOfAWholeMachineWithSuchAnEntry` to the case of the spare, and `PutBackByHandIT` for the command.

**What it cost.** A write to the log has one more small key, and a session one more write. `Hello` and `State` have more fields at their ends, which earlier builds ignore. A site with a proven rollback waits for the catalog and every twin. The facts of unanswered calls stay on the disk of the node that cut them off.

**What no rule can do.** If both copies have acknowledged facts, one log cannot hold both, since each has its own closes. The loser's facts must be salvaged.
The terms still decide if no twin has seen the live copy's entries, and it has recorded no commit beyond the parting, which takes up to 2 s after its first. Its facts are then set aside too (`factsThatLoseToSuchASnapshotAreSetAside`). `suchFactsShouldStayInTheLog` is marked as a known bug for that.

## A copy that had expired past the live log

**How it showed.** A fleet with a retention was restored whole, and took 100 facts. A backup from the abandoned time, whose log began beyond the end of the live one, was then put into one member. The live partner gave its log up for that one, and every health said 200.
A spare that had restarted also set acknowledged facts aside with no warning.

**Found by** a tester of the fix above, on real processes.

**The cause.** A log is taken to pass through every point that it has expired, so that copy seemed to go further, and no twin could refute it. The spare's first commit after its start lowered its record of the last one.

**The fix.** Such a copy is doubted if only it is marked as restored, if the shorter has the later term, or if the shorter has committed a later time than all that the other has expired (`Extent`). The site then waits for every twin. If none refutes the shorter copy, neither is touched, and the owner's health says to take away the disk that was put back. The record of the last commit only rises, unless the log is cut.

**The tests.** `norDoesACopyThatHasExpiredPastTheEndOfTheLiveLog` and the two cases beside it, with two mutants.

**What it cost.** Such a site stops until the operator empties that member's disk and restarts its nodes. A log cannot go back behind its own start, and a running node remembers how far any other said it had committed. `State` has three more numbers.

**What is left.** If none of the three signs shows, the two copies look just like a live log and an old disk. The shorter then gives way. That takes a snapshot with no mark, with the later term, that has expired every time that the live log has reached. Its facts count as expired, so they are not set aside, and no node warns. `aSnapshotThatHasExpiredEveryTimeOfTheLiveLogShouldNotReplaceIt` is marked as a known bug for it.

**Tried by a tester.** On real processes under load, 194 kills, pauses and single empty or old disks, some with the tally nodes down or a member of the earlier build, and 29 power cuts or full disks lost no fact, and all healed unaided. That was before the last fix, whose two cases were then run again: the site stopped with 503 and cut nothing off the live log, and the spare warned. Twelve more empty or old disks under a retention healed unaided; the operator's way out of the stop was not tried.

**Tried by a tester.** The runbook's way out was then followed, with the old backup in the replica: the site served 2 s after its start, with all 100 facts and none of the abandoned ones, and answers went on. At a site with a spare, with the backup in the owner, the other two nodes kept serving, and all 100 were there after the same steps.
