# D2: Damage in a write-ahead log passed for a torn end

**Found by** the review of 08e68a77.

**How it showed.** With one wrong bit in each member's write-ahead log, a site came back with 600 of 2,000 acknowledged facts, said nothing, and deleted both logs.

**Cause.** RocksDB stops at the first bad record, and the log cannot say whether that record had ever been synced. Good records after it prove nothing, since a disk may write pages in any order.

**Fix.** After each sync, and before anybody is told of it, the number of the last durable write goes into the file `SYNCED`, which is synced too.
A start first opens the store for reading only. If it ends before that number it is damaged, and no file has been deleted. Anything after that number may be torn in any way.
A store with no such file, as an earlier build left it, may be cut short but may not fail a checksum. A scrub now flushes first, so nothing lies unchecked in the log for more than an hour.

**Test.** `TornOrDamagedTest`.

**Cost.** Each commit makes two syncs, one after the other, of which the second overwrites 16 bytes in place. A start replays the write-ahead log twice.
A copy of the files of a running node may now count as damaged, so use `tallymark backup`.

**Attempts to break it.** In a store with no `SYNCED`, as every store is at its upgrade, one wrong bit in the length or the type of a record still passed for the end of the log, and the writes after it were deleted.
Such a store now counts as damaged if its logs have a good write beyond the one at which it ends, which costs one more reading of them. `TornOrDamagedTest.norAWrongBitInTheHeaderOfARecord` shows it.
Without the mark, a log that has lost its very end still cannot be told from a torn one.

Eleven more kinds of damage were done to both members of a real site at once, with no tally node running: a log that was cut, deleted or partly zeroed, also with `SYNCED` zeroed or deleted, a manifest or `CURRENT` that was cut, and table files that were cut or deleted. In ten both stores were set aside, and in the other they counted as restored. None was served.
