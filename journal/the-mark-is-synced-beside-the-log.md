# The mark is synced beside the log, with a copy of the writes

## The problem

Three durable steps lie between a close and its alert: the pair's commit, the twin's note of how far it has read, and the answer log.
Each took two syncs in a row, the write-ahead log's and then that of its [mark](bugs/d2-damage-passed-for-a-torn-end.md), which tells damage from a torn end. The floor is one sync in all.
On 600 depots that shared 19 disks, the slowest owner's close was logged 19 ms after it was due, and synced after 39.

## Options

The last column is from a small program that appends 300 bytes to a file. It gives the median time of one step in ms, for one process and for 63 that sync at the same moment.

| way | syncs in a row | verdict | ms |
| --- | --- | --- | --- |
| As before | 6 | | 1.2; 6.6 |
| No mark, or one that lags by a sync | 3 | Damage to the last acknowledged write passes for a torn end | 0.8; 3.1 |
| Sync both at once | 3 | After a power cut the mark may be ahead of the log, and sound stores are condemned at every node at once | |
| Sync only a small ring that holds each write twice, and the log when that is full | 3 | The cheapest. But after a power cut the ring is the only copy, so losing that one file loses acknowledged writes unnoticed | 0.9; 3.6 |
| **Sync both at once, with a copy of the writes in the mark** | 3 | Chosen. Every acknowledged write is still in the log | |

The mark has two slots of 64 KiB, which syncs take in turn, so a torn slot leaves the copies of the sync before. A start makes the writes that the log lacks again, if the mark has them all, and otherwise finds the store damaged.
So damage to the last two syncs is now mended, where it was only detected. A sync of more than 64 KiB still takes two in a row, as a tally node's does when thousands of programs answer at once.

**A wrong guess.** We had thought that backups and salvage would have to apply the copy too. They need not, since the one check that precedes every opening completes the log.

## What it gains and costs

Three depots with `missing`, alternately, three runs of 20 closes each, on a machine with a load of 50 to 110. A preloaded library delayed each sync. Every fact and alert was checked.

| median wait of a close's last alert, ms | before | after |
| --- | --- | --- |
| each sync 20 ms slower | 153, 185, 183 | 92, 109, 82 |
| the disk as it is | 31, 34, 36 | 24, 36, 26 |
| a pair's CPU at 20 facts a second, ms a second | 31, 34, 38 | 46, 41, 32 |

The second row is within the noise: by the first table, a quiet fast disk gains about 1 ms. The CPU is noisy too, but the new thread took 2 to 2.6 ms a second at each member, and the disk's thread gave up 1 at most.
We did not make it depend on how slow the disk is, since the path that matters would then seldom run in tests.

The campaign of power cuts passed with it: 19 faults, with 64,184 facts and 54,193 answers checked.

**Left:** the twin's note and the answer log could share a sync, which would leave two.
