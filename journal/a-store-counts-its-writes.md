# A store counts its writes, because checksums do not show a hole

## The problem
The state machines recover from two things that a disk can do. It can be condemned, and is then refilled. Or it can go back to an earlier moment, and is then reconciled as an old copy.
The simulator has both, and we had assumed that RocksDB turns any damage into one of them. Nothing tested that assumption.

`DamagedFilesTest` does. It tears, flips, zeroes and deletes each file of a real store, and requires one of those two outcomes. It found two others.

## A torn manifest leaves a hole
RocksDB takes a manifest that has lost its end for an ordinary crash. It forgets the last table file, deletes it, and replays the write-ahead log on top of what is left.
The store then has the newest head of the log and lacks entries in the middle. Every checksum is right, so it passes its scrub, and its claim equals its partner's.
It would count as a whole copy until the day that it was the only one. Stale index pages could also have let a fact be counted twice.

| option | why not, or why |
| --- | --- |
| have the scrub look for every entry of the log | it must decompress the whole log, the node serves meanwhile, and tally nodes have the same weakness |
| RocksDB's `track_and_verify_wals` | it is experimental, and as we read it, it does not link the logs of two runs, which is the case that failed. Not tried |
| compare a count with RocksDB's sequence number | after a power cut the manifest's number can be ahead of the log. Both members of a site could then condemn sound stores |
| one key with the write's number, and a merge that adds one to another | built first, and wrong. A RocksDB that is opened without the merge operator takes the first merge for damage, and drops the rest of the write-ahead log. An older build does that before it reads the format and refuses the store, so a rollback would have lost acknowledged facts on both members. A test that reads stores by itself gave it away |
| **a marker that each write moves on** | chosen. A write adds a key with its number, and deletes that of the write before. A missing write leaves a marker behind, and a start reads only the markers |

The price is that a store's writes go one at a time, under a lock. A store of an older build has no marker, and starts counting from its next write.

## One flipped bit kept a store from ever opening
If the type of a record in the write-ahead log becomes one that only recycled logs have, RocksDB 11.8 loops for ever while it opens ([issue 13333](https://github.com/facebook/rocksdb/issues/13333)).
We met it at the 300 places a file of a thorough run, and not at 40. The node would have said "it is opening its disk" until somebody came.
`RecordHeaders` now walks the headers first, and ends the log at such a record, as RocksDB does at any other damage.
A time limit on opening was the other option. It cannot tell this loop from a slow disk, and must never condemn a sound store.

## What was already right
Damage to table files was always reported, and a damaged write-ahead log otherwise gave an earlier moment. The simulator's corrupt block fails whichever read comes next, so nothing made sure
that it was ever a backfill's or a retry's. `DamagedLogTest` now damages one old entry, or the index pages, and those cases passed as they were. `RestartIT` tears the log and the manifest of real processes.

## What is left
One bad block condemns a whole store, even if it is in an index page that could be rebuilt. So two members that each have one bad block both stop, though between them they have every fact.
Their stores are kept, but no command joins them.
