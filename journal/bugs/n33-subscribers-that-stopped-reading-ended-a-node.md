# N33: subscribers that had stopped reading ended a tally node

**Found by** an independent, model-written test of the clients, on real processes.

**How it showed.** 100 alerts of 60 KB, for 200 subscribers that did not read, ran a node with 512 MiB out of heap.

**Cause.** Streams wrote until `writeQueueFull()`. Vert.x keeps a queue of its own above the socket's, which is full only at 16 pieces, whatever their size. `RequestGuard` counts only what has reached the socket's queue. A histogram of the heap showed 2,400 buffers for 150 streams.
The first guess was that each unsent piece pinned a chunk of Netty's pool. That was wrong.

**Fix.** Every long reply writes its next piece only once the socket has taken the last (`Exchange.isWritable`). So at most one piece waits, and it waits where it is counted. The handlers of drains are gone.

**Test.** `LongRepliesIT#norDoWideAnswersForManyWhoHaveStoppedReading`. Its first draft passed without the fix: it sent all answers at once, and large batches are counted elsewhere. It now sends them one by one, and fails without it. The reproduction now holds with 1,000 such subscribers, and with 3,000 and alerts of 10 KB.
