# A backfill's writes held up the log's sync

**Found by.** The rehearsal on separate machines.

**How it showed.** One tally node's disk fell to about 90 MB/s during a backfill. A sync of its log did not return for 10 s, so the node stopped itself, and then took in its history again for 70 s.

**Cause.** Nothing synced a store's files before a checkpoint named them. The system gathered them, and wrote up to 2 GB within 4 s. We infer that the log's sync waited behind such a burst.

**Fix.** `EarlySyncs` syncs a file on another thread after each 16 MiB, and at its end if 2 MiB are left. With 16 such syncs under way, a writer waits before its next stretch. So large files are some 256 MiB ahead of their disk at most, beside what waits on the heap. A file under 16 MiB never waits, so a live critical lane does not.

Linux reports a failed write to no descriptor that is opened after another has heard of it. So a checkpoint's sync of a file first asks each of its early ones.

**Test.** `EarlySyncsTest`. No test has a real slow disk.

**Cost.** On a slow disk a backfill goes at the disk's rate from the start, and not only once the system's limit is reached. A run that is merged away within seconds now always reaches the disk.
On a quick disk and four busy cores, appending 32 million facts took 7.2, 7.0 and 5.2 s before, and 6.3, 6.0 and 4.9 s after, in turn. The machine was getting quieter, so we read that as no change.
