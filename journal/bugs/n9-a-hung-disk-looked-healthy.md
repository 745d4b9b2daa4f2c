# N9: A disk that hung stopped its depot beside an idle spare

**Found by** the review of 08e68a77.

**How it showed.** A replica's sync did not return. Every call got 503, every health was 200, and the spare was not used.

**Cause.** The node's first thread went on answering its partner, and nothing looked at how long a sync took.

**Fix.** `SyncWatch` fails the disk of any node when one sync has lasted 10 s. The node then drops its state machines, as on a full disk, and its health says why.
To its peers it is dead, so a spare or another twin takes over. It starts again on the same store when the sync returns.

**Test.** `HungDiskTest`. `SpareTest` has what the partner of a silent member does.

**Cost.** A sync that is merely that slow restarts the node's state machines. The limit doubles each time, so such a disk still gets work done.

**Attempts to break it.** By reading only: a write that hangs stops the node's first thread, so its peers take it for dead, and every thread's syncs go through the one watch. A read that hangs on a side thread alone, while syncs return, is not watched. We know of no device that fails so.

Later we froze the file systems of a member, a whole site, a tally node and all tally nodes under load, for 2 to 14 s, some with a power cut just after. The fleet healed each time.
