# A tally node's peers have event loops of their own

**Problem.** On 600 depots a node's first thread was 60% busy, mostly with sockets. It read every seal, wrote every acknowledgement, and also had the answers, HTTP and the catalog.
At the median close, the slowest depot sealed the critical lane after 48 ms, the twin had decided after 60, and the subscriber heard after 74. The normal lane's last seal took effect after 168.

**The floor.** A close needs a sync at each member, a trip to the twin, and two syncs at the tally node, with about 1 ms of work in each place. At the 7 ms that a sync took on those machines, that is over 20 ms.
Where depots share machines, they also queue for cores: 63 processes at 2.5 ms each on 8 cores are another 20 ms.

| change | what it takes off the path |
| --- | --- |
| One loop for every 500 nodes reads and writes the peers' sockets. Depots' messages go from there to their twin (`Network.intercept`) | The first thread, and two thirds of the 600 reads in a row |
| Any thread appends to a connection's buffer itself | One task on the first thread for each message, at depots too |
| The critical lane's head start counts from when the close was due, not from its commit | Up to 50 ms of the normal lane's wait, since the slowest depot paid it in full |
| `FurthestPoints` writes the points of a close 64 at a time | 600 reads and writes of the store after the last seal |
| A sync serves every lane that asked before it began (`SharedSyncs`) | The other lanes' queued syncs |

Routes, calls and deliveries stay on the first thread, so only a connection's buffer needs a lock. A connection for each lane would isolate the lanes' bytes too, but doubles 9,600 sockets and their handshakes; we did not build it.

**The cost.** What is for the first thread now takes one more hand-over, and TCP no longer slows its senders. So a tenth of the heap may wait for it, and the rest is dropped and repeated.

**Measured.** In the first full-size run, during its backfill, all four loops together took 0.45 cores, and the first had a sixth of their samples in Java. The slowest depot committed after 46 ms at the median. The critical seals took effect 8 to 20 ms later, on a node whose cores were full, and were decided after 4 more.
So the depots' shared machines alone use up the 50 ms. None of the five changes was measured by itself.
