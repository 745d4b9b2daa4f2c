# State that outgrows memory is mapped

## The problem
All engine state was on the heap, and a program that passed the memory quota was suspended. But `reached` grows
for ever by design, and `missing` holds 20 million parcels in a real day. During one depot's outage of an hour a
tally node's heap went from 0.5 to 4.9 GiB.

## The options
1. **Mapped pages.** Every large structure lies in `Words`, a sparse array of 128 KiB pages. The engine is handed
   an allocator, which past a budget gives pages of a mapped file. The system's cache decides what is cold.
2. **Cold rows in RocksDB.** The prototype holds only the pending candidates, by parcel and by time. It has no log,
   batched point reads where the engine would need a seek, and none of the engine's other work.
3. **Our own buffer pool** (reasoned only). A hash table's accesses are random, so each would move a whole page.

`missing` with 20 million pending parcels, CPU time for a scan. One run each, on a shared machine with a load of 30
to 70 on 32 cores. The first three ran side by side ([the command](figures-of-the-single-threaded-twin.md#a-full-window)).

| | filling | steady | heap |
| --- | ---: | ---: | ---: |
| before: plain arrays | 1.3 µs | 1.9 µs | 1,188 MiB |
| pages, all on the heap | 1.5 | 2.4 | 1,210 |
| pages, all mapped and cached | 2.3 | 3.4 | 61 |
| RocksDB: the thread | 4.0 | 17.7 | |
| RocksDB: with compaction | 7.8 | 28.2 | |

**Chosen: 1.** It takes an eighth of RocksDB's CPU, and there is one implementation of indexes, not two. RocksDB's
files were half the size (586 MiB), and it writes in order; it is kept as `alternatives/pending-rows-in-rocksdb.patch`.

## What it costs
**State that fits is slower, which it was not meant to be.** With 2 million parcels, side by side, the first
version took 14 to 36% more CPU than plain arrays. Looking a page up once for a row or a search brought that to
10 to 27% (two runs, three phases each). With flat hash tables alone, about half of the gap went.
Wrong guesses: that it was misses on the arrays' headers (pages of 16 MiB changed nothing), and that slow paths were
being inlined (forbidding it changed nothing). Transparent huge pages gave up to 12%, and are not turned on.

**State that is really cold is slow.** With 5 million parcels dropped from the system's cache, 200 scans, three runs:

| | read for a scan | time for a scan |
| --- | ---: | ---: |
| as the system maps a file | 1.3 MiB | 0.9 to 1.2 ms |
| with `MADV_RANDOM`, which we use | 10 KiB | 0.18 to 0.39 ms |

So a shard whose whole working set misses the cache takes a few thousand scans a second. The design suits state
that is larger than the heap, or mostly cold. We did not run a node on a machine that was short of memory.

## The rules (reasoned)
- **A full disk is an exception, not a signal.** A page is first written with zeros through the file, which makes
  the file system reserve it. If that fails, the page is on the heap, where the memory quota sees it. Scratch takes at
  most half of the free disk, since the store beside it cannot be recomputed. A file system that copies on write
  reserves nothing; there a fault ends the process, and the checkpoint, which is not in these files, is unharmed.
- **The files have no names**, so a crash leaves nothing to clean up or to trust.
- **A runaway gets no disk.** Only state that its input explains may spill, so a runaway ends as soon as it did before.
  The first rule was too tight: after a restore only the restored size was explained, and one close that released
  every alert suspended `missing` (`SpillTest`, which failed first).
- **An outage still stalls before it suspends,** from 60% of the disk's room.
- **Pages stay where they were born.** Emptied pages of rows are given back, and an emptied file goes back to the disk.

## What is left
- About a twentieth of the state stays on the heap: bitmaps, and an object for each run of 64 waiting rows.
  So do symbols over 255 bytes, needs of several parts, and tuples that wait to be worked on.
- The dictionary reuses its room but never gives it back. Depots do not spill.
