# Overload on nearly full disks

**Found by** a model-written trial on real processes. Three tally nodes had two shards, on file systems of 500 MiB. Eight depots sent 29,000 scans a second, with facts kept for 40 s, and all shared three cores. The disks were filled to leave 90 MiB, and then one node lost its power for 50 s. The alerts were checked against the sender's own list.

| run | what broke | cause | fix |
| --- | --- | --- | --- |
| 1 | Both survivors stood in, one filled its disk and could not open its store again, and the catalog lost its quorum for good | A copy of 38 MiB "fitted" into 73, beside the node's own twin | A stand-in must keep [room to spare](a-node-with-no-room-stood-in.md) |
| 2 | Nobody stood in, and no alert was late while the node was away. When it returned, the critical alert was suspended at every node | Its rows took its last room while it caught up. `DiskGuard` blamed whichever program had then had 8 MiB of answers | A critical program is stopped only if its answers are at least 32 MiB, and half of the room that was lost |
| 3, with only that node's disk short, and a second node killed later | nothing | | |

No run gave a false alert.

**Test.** `AnswersFillDiskTest.aCriticalProgramIsNotStopped…`, with a mutant, and `itIsIfItsOwnAnswersTakeTheRoom`.

**A wrong first try** weighed the answers against all the room lost since the disk became short. One large file then excused a real hog for good. Now only the last minute before the reserve counts.

**Cost.** A node whose disk something else has filled can now be filled to the end by critical answers. It then gives 503 until it has room, and the others go on.

**Still open.** Both are known issues.

- One short disk still suspends programs of the lower lanes at every node. The node should rather stop taking their answers, and copy them later. That needs a way back for a receiver that has refused, and was not tried.
- A node whose disk is quite full cannot open its store, since RocksDB first writes its log into a table. So it cannot delete what it no longer needs, which was 44 MiB at another node's restart. A file kept for that moment would help only once, and was not tried.
