# When the files outgrow memory, the rows of the lanes that may wait give way

**Problem.** At [the full size](the-first-runs-of-the-whole-target.md), one node had 23 GiB of files and a heap of 16, in 32 GiB. It took 3.5 million major faults, and the critical lane's `missing` waited 11 s at p99.

## What a miss costs

On our machine, Linux reads 8 MiB around each miss in a mapped file. We evicted the files of a table of 50 million rows (280 MB of rows, 330 of keys) with `posix_fadvise`, and read it on one thread. A second run agreed.

| from a cold cache | reading around | page by page (`MADV_RANDOM`) |
| --- | ---: | ---: |
| 100 scattered rows | 234 ms, 230 MiB | 10 ms, 0.4 MiB |
| 10,000 more | 340 ms, 270 MiB | 1,096 ms, 33 MiB |
| one column of 10 million rows | 163 ms, 99 MiB | 786 ms, 23 MiB |
| 100 keys | 223 ms, 264 MiB | 26 ms, 0.8 MiB |
| 10,000 more | 102 ms, 48 MiB | 2,018 ms, 57 MiB |

Reading around wins where the whole file will be needed and can stay. Otherwise it evicts hundreds of pages for each one that is used.

## The decision

**We had meant to read keys page by page, and rows ahead. That is the wrong way round.** Linux does not count the uses of a page through a mapping with `MADV_RANDOM` or `MADV_SEQUENTIAL` (see its `vma_has_recency`), so such pages are evicted first.
Keys are hashed, so every page of them is hot. They should come back quickly, and stay.

- While the mapped files fit in nine tenths of the memory, less the heap, no file gets advice.
- Beyond that, the files of rows are read page by page, except in the critical lane. So a scan or a search of old rows loads only what it needs, and those pages leave before the keys or the critical lane's store.
- A file keeps that advice until the node restarts. It costs nothing while its pages are cached: the first touch of a GiB took 83 ms with it, and 85 without.

By the widths, what should stay is about 7 GB on a full-size node: 4 of keys, and the critical lane's 3.

**The cost.** A cold scan takes 80 ns for each row and column, in place of 16.

The next full-size run had about 200 major faults on a node in its first ten minutes. That says nothing of this advice: the process had shrunk to 6 GiB, so the files fitted.

**Not measured:** the order of eviction when memory is really short. Evicting one's own files does not show it. Locking the critical lane's files in memory would be certain, but needs a privilege.
