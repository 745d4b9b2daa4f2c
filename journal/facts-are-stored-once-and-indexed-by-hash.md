Replaced by [Facts are indexed in pages by time](facts-are-indexed-in-pages-by-time.md), as to the index. Facts are still stored once, in the log.

# Facts are stored once, and indexed by a hash

## The problem
A depot reads its facts in two orders: by position, to replicate them and feed the plans, and by
identity, to know a retry. A close needs an exact count up to a time, whatever the order of arrival.
The aim is about 32 bytes a fact, and 100,000 facts a second.

## Options
Only the one that was chosen was built.

- **Rows in the log and in the index.** Exact and simple, at about twice the bytes.
- **Rows in the index only**, and references in the log. Reading the log, which every backfill does,
  would be a lookup for each fact.
- **A short hash and the position in the index**, and the row compared on a hit. Exact, and as small
  as the next. But the replica would have to read before each write to place collisions, and a retry
  that spans many entries would read them all.
- **Stream, clock and 80 bits of SHA-256, salted with the log's name.** Chosen. Only facts of the same
  millisecond can collide. With 2 billion facts and 100 to the millisecond that is a chance of about
  10^-13 that any two ever do. Writes and undoing are blind, and a fact later than all before it needs
  no read at all.

For counts, scanning the index from the last close costs little for each fact, but one manual close
over millions would stop the node's thread for long enough to be replaced. So there is also a count
for each second. A close on a whole second reads only those; any other also scans less than a second of
facts at each end.

## Measured
One depot as real processes (`up --depots 1 --clock manual`), four clients posting batches of 1,000
scans with random ten-digit parcels and an empty signer, up to 2 s out of order. The machine was shared
and its load average rose from 20 to 200, so the rates are rough.

| | facts | facts/s | CPU µs a fact, owner and replica | bytes a fact in tables |
| --- | --- | --- | --- | --- |
| as built | 4 million | 82,700 | 21.0, 12.9 | 28.9 |
| again, under more load | 3 million | 62,500 | 24.3, 14.2 | 28.6 |
| facts in order, so no lookups | 3 million | 77,800 | 20.3, 11.0 | 26.8 |
| keys sorted before the write | 4 million | 76,700 | 22.6, 14.2 | 52.6 |
| that, and `keyMayExist` before each `get` | 4 million | 65,700 | 24.7, 14.0 | 55.9 |
| as built, with the C2 compiler | 4 million | 130,200 | 13.8, 8.5 | 28.7 |

The two sizes above 50 are probably a compaction caught midway, since neither change alters what is stored.
A close over all the facts took 13 to 48 ms.

We guessed that the lookups were the cost, and then that unsorted writes were. Neither change showed
a gain, and both were dropped. By thread, in the second run: the owner's event loop took 14.0 µs a fact
and the replica's 4.3, which is all that the log and the index cost there. Most of the difference
should be HTTP and JSON, which share the owner's thread. Compaction took 9.5 µs at each member, with the
4 MiB memtable that suits a quiet depot.

The real cost was the JVM's settings. Depots run with the C1 compiler only, to be small. With
`-XX:TieredStopAtLevel=4` the two event loops took 6.3 and 1.6 µs a fact. **So 100,000 a second is
reached with C2, and not with the settings for a quiet depot.**

Later the hash became SipHash, and C1 was made to do: see [a hub without a flag](a-hub-without-a-flag.md).
