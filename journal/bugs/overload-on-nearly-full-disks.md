# Overload on nearly full disks

**Found by** a model-written trial on real processes. Three tally nodes had two shards, on file systems of 500 MiB. Eight depots sent 29,000 scans a second, with facts kept for 40 s, and all shared three cores. The disks were filled to leave 90 MiB, and then one node lost its power for 50 s. The alerts were checked against the sender's own list.

| run | what broke | cause | fix |
| --- | --- | --- | --- |
| 1 | Both survivors stood in, one filled its disk and could not open its store again, and the catalog lost its quorum for good | A copy of 38 MiB "fitted" into 73, beside the node's own twin | A stand-in must keep [room to spare](a-node-with-no-room-stood-in.md) |
| 2 | Nobody stood in, and no alert was late while the node was away. When it returned, the critical alert was suspended at every node | Its rows took its last room while it caught up. `DiskGuard` blamed whichever program had then had 8 MiB of answers | None. See below |
| 3, with only that node's disk short, and a second node killed later | nothing | | |

No run gave a false alert.

**Three tries at the second failed,** and were undone. Each stopped a critical program only if answers were half of the room that had been lost.

| it weighed | what went wrong |
| --- | --- |
| one program against all the loss since the disk became short | One large file excused a real hog for good |
| one program against the last minute's loss | An independent, model-written attempt to break it showed that four which filled the disks together were never stopped |
| all critical programs together | It passed in the simulator. On real disks those four still took a twin's node to 0 MiB, probably since outboxes and the store's own log take more room than the answers |

To fill every disk is worse than to suspend a program, so the old rule stays. `AnswersFillDiskTest` has the open cases as known bugs, and two tests of hogs for the next try.

**Still open.** Both are known issues.

- One short disk suspends programs at every node. The node should rather stop taking their answers, and copy them later. That needs a way back for a receiver that has refused, and was not tried.
- A node whose disk is quite full cannot open its store, since RocksDB first writes its log into a table. So it cannot delete what it no longer needs, which was 44 MiB at another node's restart. A file kept for that moment would help only once, and was not tried.
