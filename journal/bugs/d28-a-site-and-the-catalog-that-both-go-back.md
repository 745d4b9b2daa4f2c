# D28: a site and the catalog that both go back

**Found by** a model-written review of the project's records.

## What was fixed

**Members that were installed afresh began an empty log,** if the catalog had lost the first. A founder's permit held for ever, and voters that found no copy of the catalog went on without a trace of their loss.
`accept-loss` now leaves a gap in the versions before any further change. `CreateLog` carries the members' permit, and the catalog refuses a founder's log if its own log was lost since it listed that site (`Site.mayBeginLog`). That replaces the members' own question to the catalog.
We had thought that this needed one more command at the founding. But the loss already takes a command, and that can leave the mark.

**So did one such member beside a moved one.** A fleet that is founded again lists its first sites, and shows no loss. So moved members now begin a log only at a depot that this catalog has added. There both may be moved.
We tried to keep that for the first sites too, by the revocation that `move-node` records. But the command can be repeated after the loss, so that proves nothing.

**A stale backup served while every tally node that had seen more was down.** A restored log now waits for every tally node.

**An abandoned disk won by an epoch whose number had recurred.** A change of the pair now names the random id of its asker's last term (`PairOrigin`), and a later epoch decides only for a copy that descends from it. Otherwise the site stops with both logs whole.
A gap in the versions would not do: voters that are rolled back with everybody else leave none.

**Cost.** A first depot whose member is moved before it has served needs `accept-loss` again. So does any listed site that first starts after the catalog's log was lost. A restore waits until a dead tally node is moved or removed.

**Tests.** `NewSiteTest`, `MovedNewcomerTest`, `EmptyVotersTest.norAreItsSitesOnceThatLossIsAccepted`, `RestoredSiteTest.anOldBackupWaitsForTheOnlyNodeThatKnowsMore`, and `OldDiskAfterRestoreTest.anAbandonedDiskDoesNotWinByAnEpochWhoseNumberHasRecurred`.

## The gap hid disks that came back

**Found by** `MendingTest.aSiteThatWasTakenForNoNewOneIsMendedOnceTheCatalogKnowsItsLog`, which the fix above broke.

Voters that found no copy left the gap at once, so the depots held an empty catalog with a version above a million. When the voters' disks came back, that copy outranked them. Their programs were dropped, and a site with only a damaged store never heard of its log.

Now the leader only notes the loss in the log, and snapshots keep the note. The ledger leaves the gap just before the first proposal that would change the catalog. A founder's `CreateLog` is such a proposal, so it meets the gap and is refused. Once there is a gap, disks that come back still lose.
We decided against a gap of one version, which would have used the lost versions again.

`EmptyVotersTest.disksThatComeBackBeforeTheFirstChangeStillWin` also fails without this. `InstalledAfreshTest` checks the refusal against real voters, and across their restart.

## What is left

The reasons rest on argument alone. `RestoredSiteTest` has an expected failure for the first case, and `NewSiteTest` for the rollback in the last.

| case | why no fix was built |
| --- | --- |
| Both machines of a site are rolled back whole, and acknowledge facts while cut off | A site that is cut off must serve after a power cut. Take a run in which the power fails just when the snapshots are made, and returns later with the line down. Its disks, clocks and messages equal those after the rollback |
| Nobody notices, because no tally node had seen the lost facts | No state anywhere differs from a run in which they were never sent. Only an acknowledgement that waits for another site would leave a trace |
| The catalog loses its last changes with several voters' disks | Voters already take the newest copy of any node. A confirmation could wait for depots to save the change, but then no token could be revoked while they are cut off |
| A moved node's old machine serves a removed program while cut off | No message reaches it, so it cannot tell this from a plain partition, in which programs must go on. A lease would end both |
| Both members are installed afresh, and the voters too, or those are rolled back to before the site first served | The first is a founding. The second looks like voters that restart while a new site is still being installed |
