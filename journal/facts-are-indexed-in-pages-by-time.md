# Facts are indexed in pages by time, which stay in memory while they are in use

## The problem
At 50,000 facts a second, a million facts cost a pair of depots 19 to 25 CPU-seconds. A profile put 40% of that in RocksDB, which
had a key for each fact until a close packed them. The packing ran at the instant of the close, and took 8 to 17 ms.

The index must know a retry for as long as its fact is kept, and count exactly for a close. It must also stay within bounded memory
at a depot that never closes, or that is sent its history in any order.

## Options for the index
Only the last was built in full.

- **A hash table of open facts, and fingerprints for each entry on disk.** A trial of this took 25.5 CPU-seconds to 18.7 and 14.2. It had no
  restart, truncation or expiry, and its memory grew for as long as a depot did not close.
- **A filter for each segment of the log.** It is cheap while segments cover separate times. With a history that is sorted by parcel, or one wrong
  clock in each segment, every batch reads every filter, so a load takes quadratic time.
- **Sorted runs, filed by time.** Writes are blind, but a lookup reads every run that overlaps, unless runs are merged as well.
- **The leaves of a B-tree, with a write-back cache.** Chosen. A page has up to 512 facts of one range of time, each as its clock, 1 to 4 bytes of
  hash and its entry's position. A lookup needs one page, whatever the order of arrival, and with facts in rough order that page is in memory. One
  structure serves open and closed time, so a close has nothing to convert. A match is confirmed against the row, so no two facts are ever confused.

The index follows the log: a checkpoint writes the changed pages with the position that they have reached. A restart replays the rest. A store of the
older build has no checkpoint, so the same code converts it, and can be killed at any point (`OldLogTest`).

## Keeping the entries in RocksDB
With the keys gone, compaction was the next cost. Each flush spanned all kinds of key, so RocksDB rewrote old entries again and again.
`DepotStorage DIR schema.dl hub 2 20000 1.2 1` writes 19.7 million facts. One run each, on a busy machine:

| settings | flush, CPU-s | compaction, CPU-s | bytes a fact |
| --- | ---: | ---: | ---: |
| as before: zstd 3, first level 256 MiB | 7.0 | 26.4 | 21.8 |
| files split by kind of key, first level 8 MiB | 7.0 | 11.8 | 21.9 |
| and zstd 1 | 4.5 | 8.3 | 20.6 |
| and LZ4 for flushes | 7.5 | 7.4 | 20.6 |
| no compression for flushes (first level 4 MiB) | 1.0 | 7.3 | 20.6 |

The last was chosen, with 8 MiB. We had guessed that zstd 1 would cost space, and that LZ4 would be cheap. Both guesses were wrong.
Segment files of our own were not built. RocksDB's threads now take about a sixth of the CPU, and it keeps the checksums and the atomic batches.

## Measured
`bin/depot-cost CHECKOUT DEPOTS RATE SECONDS`, with `missing` running, on an otherwise idle machine of 32 cores. The two builds ran in turn, three times.
"Before" is 8e78b66 with `PUT /v1/clock`. "After" also has arrangements and lanes, so not all of the change is the log's. CPU is that of both members.

| | before | after | target |
| --- | --- | --- | --- |
| `6 50000 24`: CPU-s for a million facts | 22.7, 18.4, 19.0 | 8.0, 6.5, 6.5 | 5, and a quarter: **missed** |
| its ack p99, ms | 71, 48, 49 | 25, 19, 19 | |
| its wait for `missing`, p50, ms | 76, 52, 71 | 54, 50, 44 | |
| its wait for `missing`, p99, ms | 198, 188, 161 | **319, 226, 231** | |
| `1 100000 14`: CPU-s for a million facts | 15.1, 16.1, 18.9 | 5.6, 6.0, 5.2 | |
| its ack p99, ms | 95, 137, 187 | 23, 24, 20 | |
| its close to progress, p99, ms | 142, 216, 5,976 | 18, 24, 19 | |
| `20 2222 30`: ms a second for a pair | 17.0, 16.0, 17.5 | 15.0, 16.0, 15.0 | 8: **missed** |
| its slowest ack, ms | 21, 20, 29 | **46, 62, 36** | |

The two rows in bold got worse, and we have not found out why. The first is the slowest of only 24 closes. The largest depot process at 50,000 facts a second also grew,
from about 114 MiB to 125, since a busy heap is now swept less often.

A million facts in random order over 50 hours, from one client, went in at 105,000 a second, against 29,000 before (one run each, on a busy machine).
The older build's fleet was then started with the new build, which took 6 s. It knew 100,000 retries, and still held exactly a million facts.

A quiet pair's cost is spread thinly over HTTP, timers and about 80 wake-ups a second, and no method has more than 6% of it. The log was never much of it.
These runs send each close over HTTP, which a depot with its own clock is spared.

## Since then
The worse p99 was [cold code at the twin](only-the-critical-seal-is-sent-at-a-close.md#why-the-p99-at-50000-facts-a-second-had-got-worse), and not the log.

A replica now keeps no committed facts in memory, since the collector copied them again and again. Depots also have huge pages and fewer timers, and their feeds are cheaper.
The same "before" and 71279d87 then ran in turn, three times, on six cores of a very busy machine:

| | before | after |
| --- | --- | --- |
| `6 50000 24`: CPU-s for a million facts | 15.1, 16.8, 16.4 | 5.5, 5.7, 5.3 |
| `10 1111 30`: ms a second for a pair | 16, 17, 16 | 15, 14, 16 |

Both profiles are flat. At 50,000 facts a second, RocksDB has a sixth, and the collector, the compiler, the parser and the index 5 to 8% each. A quiet pair spends two thirds on its event loop, mostly in Netty and Vert.x,
and 8% still in the compiler. We found no one change that would halve it. Netty's pooled allocator made no difference.
