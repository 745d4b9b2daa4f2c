# A backfill's writes held up the log's sync

**Found by.** The rehearsal on separate machines.

**How it showed.** One tally node's disk fell to about 90 MB/s during a backfill. A sync of its log did not return for 10 s, so the node stopped itself, and then took in its history again for 70 s.

**Cause.** Nothing synced a store's files before a checkpoint named them. The system gathered them, and wrote up to 2 GB within 4 s. We infer that the log's sync waited behind such a burst.

**Fix.** `EarlySyncs` syncs a file on another thread after each 16 MiB, and at its end if 2 MiB are left. With 16 such syncs under way, a writer waits before its next stretch. So large files are some 256 MiB ahead of their disk at most, beside what waits on the heap. A file under 16 MiB never waits, so a live critical lane does not.

Linux reports a failed write to no descriptor that is opened after another has heard of it. So a checkpoint's sync of a file first asks each of its early ones.

**Test.** `EarlySyncsTest`. No test has a real slow disk.

**Cost.** On a slow disk a backfill goes at the disk's rate from the start, and not only once the system's limit is reached. A run that is merged away within seconds now always reaches the disk.

`KeyCosts DIR 200 8 tokens 1250000` ran on 32 quiet cores and a quick disk, in turn, beside a process that synced 4 kB every 20 ms. Both builds found the same rows.

| | before | after |
| --- | --- | --- |
| the most that the system held unwritten, MiB | 4,876, 4,386, 4,375 | 103, 64, 90 |
| ns a row, by the clock | 79, 62, 66 | 58, 64, 67 |
| ns of CPU a row | 560, 484, 505 | 464, 502, 525 |
| the small sync at the median, ms | 0.8, 0.7, 0.8 | 0.9, 0.8, 0.9 |
| **at p99** | 15, 6, 6 | **24, 19, 21** |
| the longest | 69, 7, 9 | 36, 50, 53 |

So the slowest 1% of a log's syncs take about 15 ms more during a backfill. These runs ended before the old build had to write its 4 GB, so they do not show the stall that it had then.
