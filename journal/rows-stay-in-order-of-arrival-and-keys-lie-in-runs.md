# Rows stay in order of arrival, in files, and their keys lie in merged runs

**Problem.** An arrangement kept its rows and a table of its keys on the heap. Key tables were 61% of that, and could not leave it. A restart appended every row again,
expiry visited every row to release its key and symbols, and the checkpoint held each row a second time. A node with 500 million facts would not have fitted 32 GiB of memory or of disk.

## Five layouts

[`StoreLayouts`](alternatives/StoreLayouts.java) keeps the scans of a 64th of the benchmark's journeys for 50 hours: 23 million rows. It searches one key at a time, in heap arrays.
It ran once, on a busy machine, so compare the columns and not the nanoseconds. All five found the same rows.

| layout | copies of a key, for each row | a witness within a day, ns | a key's whole history, ns |
| --- | ---: | ---: | ---: |
| order of arrival, linked by key, with one key table | 0.24 | 159 | 314 |
| **the same, with key tables that are written once and merged** | 0.38 | 813 | 548 |
| runs of an hour, sorted by key | 0.98 | 1,963 | 7,624 |
| runs of six hours, sorted by key | 0.80 | 565 | 2,641 |
| eight hot hours of the first, over runs of six hours | 0.78 | 640 | 2,135 |

We had expected sorted runs to be half the size. They are not: a parcel's scans are hours apart, so a run has hardly more than one row for a key, and each repeats its 16-byte token.
Runs long enough to avoid that would expire a day at a time. The hot window buys nothing at a close, since the candidates that fall due are a day old.
One key table is the fastest, but grows with history, and must be rebuilt at a restart.

We chose the second. It pays up to five times for a search, and the [families](a-family-shares-the-sift-of-its-loosest-member.md) win that back. It also keeps positions and links,
so every operator survived, with its tests and mutants. Sorted runs would have replaced them all.

## What follows from it

- **A key's text lies only in the index.** A row holds 32 bits of its key's hash, and four that tell equal hashes apart. Keeping the text with a key's first row would lose it when that row expires.
- **No shared dictionary of symbols.** Its reference counts were why expiry visited rows, and why a read could change something. Up to nine ASCII characters are now their own word.
  Another symbol's word is a hash, and equal hashes are confirmed by their texts. Trusting 64 bits of hash would have been simpler, and would have made answers probable.
- **A checksum in each 64 bytes, checked at every read.** We first meant to check whole files when they are opened. But a mapped file can be damaged later, and a restart would read 15 GiB.
  A checksum for a block would cost a random read thousands of bytes. This costs 6.7% of the disk, and a tenth of the samples of `StoreCosts`.
- **A checkpoint does not end a segment.** Otherwise every program's cursor would grow by a range every few seconds. The open segment is saved in parts that merge as they double.
- **Under an `offsite` limit, event time does end one.** We first ended it only after a checkpoint. A model-written check on real processes then found keys 7.75 hours old under a limit of four: a backfill had put four hours into one segment.
  With two depots it still failed, since the second one's old rows came after the first one's young ones. Dropping segments from the middle would break the links, so such an arrangement is copied without them.

## What each step gained

`StoreCosts`, appending and merging on one core of a busy machine, one run each. The last three kept 12 million facts, and the first 33 million.

| | append, ns a fact | `missing`, ns a fact |
| --- | ---: | ---: |
| reads through `MemorySegment` | 2,059 | 573 |
| through `ByteBuffer` | 2,004 | 328 |
| new keys sorted by hash, and lean loads that run ahead | 1,594 | 373 |
| Bloom filters on the heap for the small runs (beside two other jobs) | 1,712 | 274 |

With `MemorySegment`, the check of a line had a third of the samples. We took that for its arithmetic. With `ByteBuffer` it has a tenth, but most of the rest moved to the loads: it was cache misses.
The filters' gain for appending is lost in the noise of these runs.

## What is left

Scans and dispatches each index the same parcels. One index for both would save about 4 bytes a fact (estimated), and the second search of a join between them.
It would tie their expiry and their manifests together, so we did not build it.
