# Three real files kept a purged customer

The simulator's disk forgets what is deleted, and the one test on real files had a single customer and bounded readers. `ErasureIT` has four readers, each with a reference and secrets of its own: 44 of customers who leave, and 44 of those who stay.
It must find all of the first at each of five nodes before the purge, and all of the others after it, so a search that is blind fails. Its first runs found these.

| file | what it kept | cause | fix |
| --- | --- | --- | --- |
| The office's `MANIFEST` | one deleted key, which had been the last of a file | We had set `max_manifest_file_size` to 1. This RocksDB takes that as a minimum, and lets a manifest grow by 500% | `max_manifest_space_amp_pct` is 0 too |
| The office's `SYNCED` | the keys that its last sweep had deleted | The mark holds a copy of the last two syncs' writes, and a quiet store makes no more | A purge empties the mark |
| A tally node's write-ahead log | 22 of the 44, in checkpoints that had long been replaced | A program's saved state has the rows that passed a blinded test, and those that its candidates hold. Only an `offsite` limit ever made that store compact | A twin orders a compaction after its first checkpoint of each step of the purge |

The last costs a tally node one compaction of its store for each sixteenth of the retention, and one after each start, in a fleet with an office. We did not time it on a large store.

**The search.** Halves of a text were not enough: a shared prefix and a line's checksum had broken three of 176 in both halves. It now takes any quarter of 32 random letters, and unpacks Zstandard's frames.
It does not look for tokens, so it shows nothing of a blinded value at the tally nodes.

**Tests.** `ErasureIT`, and `RocksStoreTest#norDoTheOfficesManifestAndSyncMarkKeepADeletedKey`.
