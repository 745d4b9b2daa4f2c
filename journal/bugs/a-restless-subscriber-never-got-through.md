# A subscriber that changed nodes often never got through a burst

**Found by** [the checks from outside](promise-check-after-the-fixes.md), in `checks/run.py`.

**How it showed.** `checks/run.py spill --seed 42` and `backlog --seed 51` failed once their subscribers went on changing nodes in the middle of a burst. The nodes had all answers, but one subscriber's `progress` stood still for a minute.

**Cause.** A cursor had a place in one node's log only. At any other node the subscriber began again at its last `progress`, and 100,000 answers with one time have none between them.

**Fix.** A cursor also keeps its places in up to eight other logs, until the subscriber has come to the end of one. Back at a node, it goes on from its place there.

That does not make those two scenarios pass with such subscribers. They read about 500 answers on each connection, and must still get the whole burst from one node, which takes longer than the scenarios allow. Both pass with subscribers that move three times in a burst.

**Test.** `RestlessSubscriberTest`, and its mutant.

**Cost.** Such a cursor is up to 200 characters longer. The places are at its end, where an older build ignores them. The subscriber may still get each answer of the burst once from each node.

**Attempts to break it.** A place counts only in a log of the same name, and a log gets a new random name whenever it is opened. So an old, emptied or copied disk cannot take a place for its own.
Nothing was lost through 25 restarts and 4 emptied disks, while answers came and the subscriber moved at random (`RestlessSubscriberTest`). With 512 named answers and all eight places, in logs of 30 billion answers, a cursor is within the documented 5,800 characters (`TokensTest`).
