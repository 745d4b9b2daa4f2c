# Overload on nearly full disks

**Found by** a model-written trial on real processes. Three tally nodes had two shards, on file systems of 500 MiB. Eight depots sent 29,000 scans a second, with facts kept for 40 s, and all shared three cores. The disks were filled to leave 90 MiB, and then one node lost its power for 50 s. The alerts were checked against the sender's own list.

| run | what broke | cause | fix |
| --- | --- | --- | --- |
| 1 | Both survivors stood in, one filled its disk and could not open its store again, and the catalog lost its quorum for good | A copy of 38 MiB "fitted" into 73, beside the node's own twin | A stand-in must keep [room to spare](a-node-with-no-room-stood-in.md) |
| 2 | Nobody stood in, and no alert was late while the node was away. When it returned, the critical alert was suspended at every node | Its rows took its last room while it caught up. `DiskGuard` blamed whichever program had then had 8 MiB of answers | See below |
| 3, with only that node's disk short, and a second node killed later | nothing | | |

No run gave a false alert.

**Three tries at the second failed,** and were undone. Each stopped a critical program only if answers were half of the room that had been lost.

| it weighed | what went wrong |
| --- | --- |
| one program against all the loss since the disk became short | One large file excused a real hog for good |
| one program against the last minute's loss | An independent, model-written attempt to break it showed that four which filled the disks together were never stopped |
| all critical programs together | It passed in the simulator. On real disks those four still took a twin's node to 0 MiB, probably since outboxes and the store's own log take more room than the answers |

## The fourth try: ask the others

All three tries had to guess who took the room, and a wrong guess filled every disk. Now a node that would excuse a program first asks whether the fleet can do without it: there are three tally nodes or more, and all others serve and have 2 GiB (`RoomElsewhere`). So a wrong guess costs that node alone, and disks that fill together stop programs as before.
It excuses them once it has under 64 MiB, unless 16 MiB of answers came, while it was whole, as it went there from 128.

On real processes, with one disk filled to leave 40 MiB, two critical programs gave about 100 MiB of answers more. That node stopped 8 times, and nothing was suspended. When it got its room back it ran out again while it caught up, and suspended both, as in run 2. That is why only a whole node counts the answers.

| option | why not |
| --- | --- |
| The node drops a program's answers, and copies them later | It would confirm places whose answers it lacks. Two such nodes at once leave one copy |
| It refuses the whole lane's answers | Its own twin's outbox is then never trimmed, on the same disk |
| Excuse programs on any short disk | A runaway on one small disk would take that node out, which the guard is there to prevent |

**Still open.** The last row is a known issue: between 2 GiB and 64 MiB, one short disk suspends the heaviest programs that are not critical. Its test would contradict `theProgramThatWritesMuchIsSuspended…`, which has just that case.

## A disk that is quite full

RocksDB first writes its log into a table, so a node on a full disk could not open its store, nor delete what it no longer needed. A tally node now keeps a file of up to 48 MiB, deletes it when an opening fails, and makes it again from an eighth of what is free (`RoomToOpen`). It does so only under 8 GiB free.
On real processes a killed node whose disk was then filled to the last byte served again. With all three disks filled to leave 10 MiB under load, each node stopped once and came back, and the programs were suspended.

| option | why not |
| --- | --- |
| Open without that flush | Several logs with torn ends would then outlive a start, which the checks for damage have never met |
| Delete the files that no checkpoint names, from a store that is only read | A mistake there deletes a state, and it does not free room inside the store |

**The hang was not reproduced.** Two nodes with 10 MiB left had once given no reply for minutes. In three runs that filled disks under load, every node replied. From what we know of RocksDB, a write that is stalled goes on waiting while RocksDB itself waits for room. That is a guess, and nothing was changed for it.

**The four critical programs** stopped the alert once on a draft, which took silence for room for 3 s, and asked only under 64 MiB. Nodes now say no, and are asked from 128 MiB. It then held in three runs and did not end in 100 s in a fourth, but a twin's disk reached 0 MiB each time, which it did not in a run of the build before. We had asked the others for only 128 MiB, and a compaction takes one node below 64 while its twin still has that. They must now have 2 GiB, so small disks that fill together are judged as before. In one run since, all four were suspended, but a twin still went down to 2 MiB for a moment. So the old rule too leaves little on such disks, which now also hold `room-to-open`.

**Tests.** `AnswersFillDiskTest`, with three mutants, and `RoomToOpenTest`. That fails if a failed opening leaves the file there. It does not show that the supervisor makes the file, which only the real processes did.

**Cost.** Up to 48 MiB of each small tally disk. A node that lets its disk fill gives 503 until it has room, where it used to serve a suspended program.
