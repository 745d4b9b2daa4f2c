# M3: Smaller points about disks and backups

**Found by** the review of 08e68a77, as suspicions and smaller points.

The cases on real processes were run once each, outside the tests.

| suspicion | verdict | test |
| --- | --- | --- |
| Damage in a store of over 128 MiB, which is checked while it serves | dismissed. With 166 MiB, a wrong bit at one member was refilled, and one at each was mended. All 140,000 facts were there | none new |
| The ledger under faults | two faults, [fixed](d1-one-io-error-condemned-a-store.md) | `LedgerTest` |
| Backups of the catalog | one fault, [fixed](d9-backups-failed-when-they-were-needed.md) | `CatalogBackupTest` |
| A half-filled member is backed up | it is refused already | none new |
| The runbook's commands | dismissed. Those for a silent depot, a close ahead, lost members, a spare's backup, an old copy, a write-off with its salvage, the catalog, a new depot, a resume and late facts did what it says | `BackupIT`, `PutBackByHandIT`, `WriteOffIT` |
