# A copy of a depot's log wins only by ancestry

## The problem

After a site had been rolled back and had gone on, a snapshot from the abandoned time could replace the live log. If it had expired past the live log's end, the live facts were not even set aside.
Two tests of `OldDiskAfterRestoreTest` showed that, and were marked as known bugs.

[Earlier fixes](bugs/an-old-disk-erased-a-restored-sites-facts.md) had each added a tie-breaker: the mark of a restore, the last commit, the newest expired time, and at last the time of day.
Each was a guess, because the two things that the protocol went by do not last. A rollback takes the numbers of terms back, and expiry destroys the digests.

## The decision

Each term has a random id, which is its session's name. `Standing` keeps the ids that its log comes after, and `CopyChoice` has the whole rule in one place, with no I/O.
A whole copy gives way only to one that holds all of it, to its descendant, or if the twins or the catalog's epoch refute it. Otherwise the site stops, and the operator chooses.

Deleted: `Extent`, the time at which a member was last in step, the preference for a copy with no mark, and the number of a term as a reason to cut entries off.

## The model came first

`models/pair.pml` has the ancestry, the epoch's rule, and a rollback of the whole site. It also asserts that **only a rollback can cause a fork**, so that no run of single faults needs an operator.

| bounds | states | result |
| --- | --- | --- |
| two lost or old disks and a failover, the old model | 10,284,558 | holds, in 30 s and 1.3 GB |
| the same, with ancestry | 12,075,967 | holds, and never forks, in 35 s and 1.7 GB |
| a rollback and one old disk | 2,813,411 | holds, in 7 s |
| the same, where the later term wins | 540,036 | loses an acknowledged write |

The model has no expiry, no twins and no warming of the spare. Scripted tests cover those.

## Options

| option | why not |
| --- | --- |
| Keep each term's first position too | Digests say exactly whether one copy holds another, also in the middle of a copy, when a list of positions would be untrue. Once they have expired, only descent matters |
| Record only the winner's terms | By reading: a copy can lose by being the shorter, and come back from an old disk with an uncommitted entry more. That would be a fork after single faults. So a new term comes after both copies |
| Keep every id for ever | A flapping line opens a session every second or two. The list keeps 1,024 ids, or 8 KiB. An older copy is no known ancestor, and waits for the twins to refute it, which costs only time |
| Begin an epoch whenever both members have just started | The catalog would then refute most forks. But every power cut of a site would change the catalog and end a session, and a site that is cut off could still fork |
| Delete `LastCommit` | It no longer chooses a copy. But it tells a rollback, where every twin must be asked, from an unanswered call on an old disk, where a site that is cut off must serve. It is also how a node knows to warn of facts that it sets aside |
| Feed the loser's facts to the site as late ones, unasked | Most are of calls that got no reply. A scanner that tried again and got 409 has been told that nothing was stored. They stay set aside for `salvage` |

## What it costs

A true fork now stops the site, where a mark or the time of day used to guess, mostly rightly. Seven cases of `OldDiskAfterRestoreTest` now check that it stops with both logs whole, and then follow the runbook.
`State` and `Adopt` carry up to 8 KiB more, and a beat 8 bytes.

A store of formats 1 to 3 gets one id, made from its term's number. So two members that were in step before the upgrade know each other, and an older disk must be held or refuted.

## What went wrong on the way

The first version looked up the other member's last commit at every start. `RecoveryTest.aRestartReadsOnlyTheEndOfTheLog` failed on that extra read.

With ancestry a shorter log can win against one that has expired past it, which no code could carry out: a log's start never falls. The loser now sets all its facts aside, deletes its log in one write, and starts again.
That is done on the node's thread, and has not been timed on a large log.

## Three leads, all confirmed by reading

| lead | cause | fix | test |
| --- | --- | --- | --- |
| A disk that was put back by hand stayed unmarked | its saved pair lacked its node, which may have become a member since | any disk that was ever whole is marked | `StoreWitnessTest.aDiskFromWhenItsNodeWasASpareIsMarkedToo` |
| A spare with an abandoned, expired log looked warm, and would halt when it was recruited or when the live log passed its start | a log counts as passing through every point that it has expired | it says so in its health and keeps its log, which may be the true one. If it is recruited, it sets its facts aside and copies the survivor's | `OldDiskAfterRestoreTest.aSpareWithSuchASnapshotSaysSoAndCanStillStandIn` |
| Facts that were set aside outlasted the retention | they expired with the newest of their batch, which a wrong clock can put years ahead | each is kept under its own clock. Those that an earlier build set aside still go with their batch | `LogTest.eachFactThatIsSetAsideExpiresAtItsOwnTime` |

## What is left

- The epoch's rule can err if the catalog was rolled back too, has since reached the abandoned copy's epoch again, the live pair has not met in that epoch, and no twin has seen either end. The loser's facts are then set aside.
- Two machines that are rolled back together and cut off serve until they reach a tally node. They have the same bytes and get the same messages as a site that was switched off and is cut off, which must serve. Their facts stay on both disks for `salvage`.
