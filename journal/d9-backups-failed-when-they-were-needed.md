# D9: Backups failed when they were needed

**How it showed.** A spare's backup was taken and restored without complaint, and the site never served. `backup` of a stopped node upgraded its store, past the check that guards programs' state.
And the runbook's steps for the catalog left the backup unused.

**Cause.** A spare's copy never claims to be whole. `backup` opened the store for writing. The runbook first started the tally nodes on empty disks, which makes the catalog's version leap past any backup's.

**Fix.** `restore` gives a spare's copy the weakest claim to be whole, under [the mark of a restored log](d7-a-restored-site-acknowledged-facts.md). If it is restored into a node that is now a spare, the members copy it from there.
`backup` copies a stopped store's files under its lock, and checks the copy. It refuses a member that has not finished copying the log.
The runbook now restores the catalog's backup before any tally node starts. That is always safe, since a depot's newer copy still wins.

**Test.** `BackupIT`, which follows both recipes, and `CatalogBackupTest`, which also has the case that is not fixed.

**Cost.** One new refusal.

**Not fixed.** Once the tally nodes have started on empty disks, a backup of the catalog is older than what the depots hold, and `restore` says so. Letting it win would bring back revoked tokens and old pairs,
and the depots would refuse its programs, whose ids they have passed. Those programs must be added again.

**Attempts to break it.** We looked again for a way to let the catalog's backup count after a start on empty disks. Its programs could be added again only if the catalog knew which of them it had never had, and which had been removed.
The leap leaves no record of the version that it began at, and the fleet's own changes follow at once. So that needs a new item in the catalog and a merge of two histories. It was not built.
