# D8: One bad block at each member stopped a site for good

**Found by** the review of 08e68a77.

**How it showed.** One bit was flipped at each member. Both set their stores aside and said that every copy was lost, though every fact was intact on one disk or the other.

**Cause.** Nothing read a store once it had been set aside.

**Fix.** Where neither member has a whole log, `Mending` puts one together. A member reads from its damaged store where its log ended, and takes each entry from that store, its partner's, or a spare.
The chain of digests proves the result, and appending builds the index anew. The log then counts as a restored one, so the tally nodes must confirm it.
`DamagedDirectory` reads past bad blocks, past bad records of a write-ahead log, and without a manifest. It gives a value as the latest only if no lost write can hide a later one,
and never once the node has been whole again, which the file `SUPERSEDED` records.

**Test.** `MendingTest` and `DamagedDirectoryTest`.

**Cost.** Two new messages of the pair, `Want` and `Offer`. A refill from a whole partner is as before.

**Limits.** One of the two stores must still say where its log ended. If the damage hides that at both, the site stays stopped, since a shorter log would lose facts in silence,
until the operator runs `restore --from-damaged`.

**Attempts to break it.** Power cuts during the mending, and new damage after it, lost nothing. But where neither store said where its log ended, no command brought the site back, though every fact was intact.
That is so if both lose their last write or the block with the log's head, and for all stores of an earlier build. `tallymark restore --from-damaged` now leaves the operator's consent in a member's store, under a new key.
The member takes entries until no node of the site has another, and the result counts as a restored backup, which the tally nodes must confirm. `MendingTest` and `BackupIT` show it.
Facts at the very end that neither disk can give, and that no tally node had heard of, are then lost. That is why it needs consent.

Eight more mixtures of damage were tried on real processes, with the spare wiped. Seven healed alone. In the eighth, one member had a wrong bit in the footer of its largest table file, and the other in the middle of its own, and the site stayed stopped.
Without its footer RocksDB reads nothing of a file, so the other's bad block has no second copy.

`TableBlocks` now finds the blocks of a damaged table file by their shape, compressed or not, with no footer and no index. It cannot verify their checksums, which depend on the footer.
So only entries of the log are taken from them, and only where the chain of digests proves each. That also saves the intact entries of a bad block that is not compressed.
`DamagedDirectoryTest` has a bad footer, a lost end with a lost sector, and random damage, and `MendingTest` has an entry that is proved and one that is not.
It costs one more reading of a damaged store, when an entry is first missed, with one file at a time outside the heap. Where the log ended is still believed only under a checksum.

Four more pairs of bad bits and lost sectors, in table files and write-ahead logs, healed alone under load with the spare wiped. In three of them facts were expiring.

On real processes, the end of every table file at both members was zeroed, cut off, or overwritten with noise. Each time the site mended by itself, with every fact.
