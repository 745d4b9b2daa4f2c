# D9: Backups failed when they were needed

**Found by** the review of 08e68a77.

**How it showed.** A spare's backup was taken and restored without complaint, and the site never served. `backup` of a stopped node upgraded its store, past the check that guards programs' state.
And the runbook's steps for the catalog left the backup unused.

**Cause.** A spare's copy never claims to be whole. `backup` opened the store for writing. The runbook first started the tally nodes on empty disks, which makes the catalog's version leap past any backup's.

**Fix.** `restore` gives a spare's copy the weakest claim to be whole, under [the mark of a restored log](d7-a-restored-site-acknowledged-facts.md). If it is restored into a node that is now a spare, the members copy it from there.
`backup` copies a stopped store's files under its lock, and checks the copy. It refuses a member that has not finished copying the log.
The runbook now restores the catalog's backup before any tally node starts. That is always safe, since a depot's newer copy still wins.

**Test.** `BackupIT`, which follows both recipes, and `CatalogBackupTest`.

**Cost.** One new refusal.

## A backup that is restored after the voters have gone on

It cannot simply win, since that would bring back revoked tokens and old pairs, and the depots have passed its programs' ids. So the two histories are merged.
Each leap or skip now leaves a `VersionGap` in the catalog: the version that it began at, and the tokens and the schema's revision that it had then. A tally node that starts with nothing on its disk but a catalog keeps that
apart (`RestoredBackup`). If its version lies in a gap, `LostChanges` works out what only the backup has, and the node proposes that as ordinary changes. The last of them narrows the gap, so the same backup never acts twice.

**Test.** `CatalogBackupTest`: after a second loss, beside running nodes that have made changes of their own, twice over, and with power cuts during the merge.

**Cost.** The catalog keeps its last eight gaps, with 8 bytes in each for every token that was issued. There is one new change, `NarrowGap`. A program that is added again has a new id, and its ordinary quotas.

**Limits.** Lost replacements, tables, caps and settings of the retention are only named in the node's log, since the fleet has given final answers without them. So is a lost program that reads such a table.
A leap that an earlier build made has left no gap.
A token that was revoked, or a program that was removed, after the backup was taken and before the disks were lost, comes back if no node had heard of that, as with any backup.
So does a lost program that somebody added by hand and removed again before the restore.

**Attempts to break it.** Two faults were found by reading, and fixed.

- A merge that was interrupted, by a power cut or a lost reply, later added again a token or a program that had been taken away meanwhile. A merge now begins with a new change, `BeginMerge`.
  Until it ends, the gap notes up to 4,096 revocations and removals, and the node looks at those before each step (`CatalogBackupTest`).
- If the voters had gone back twice, a backup from between the two could lie in a gap without sharing the history before it. The merge then removed programs and revoked tokens that the backup had never had, and issued revoked ones again.
  It now compares the gaps of both histories, and takes away only what is older than their first parting (`LostChangesTest`).

A program whose first version still owed answers was recovered, and each version gave those of its own time (`RecoveredVersionsTest`).

On real processes, each of these gave back every fact and answer: both members lost and restored from their spare; every disk of the fleet lost and restored from two backups, also with the site's newer than the catalog's, and from the site's alone;
a backup restored beside a live partner, or into a spare, with power cuts as it started. `salvage` kept added columns, late facts and a carried fact, and sending its output to the same site stored nothing twice.

Merges then ran with power cuts, lost messages and removals at random moments, also at two nodes at once. In the eleventh a revoked token came back.
The node had looked for revocations in its copy, but its proposal read the catalog again first, and so counted as later than a revocation that came in between.
Each step is now proposed on the version that was looked at, and is void if its subject has been removed since. `MergeRaceTest` and its mutant show it, and 42 more such runs passed.
The merge is quicker for it, and had ended before `CatalogBackupTest` interrupted it. That test now cuts the node off before the last step, and checks that it did.
