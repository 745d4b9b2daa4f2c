# A scanner tries a second node after 200 ms

**The problem.** The Java client waited 10 s for a node. A spare takes over in about 1.2 s, and closes 5 s behind the clock. So when a scanner's node hung with its sockets open, punctual scans became late, and their parcels could be reported missing.
A review stopped an owner for 45 s under 20 scans a second. Of 1,100 scans, 81 to 87 were late with `Late.KEEP`, and up to 808 with `Late.DROP`.
The second figure had a cause of its own: the client remembered only a node that had said yes. After each 409 it went back to the hung one.

**The decision.** `Retries` is the client's one loop over nodes. For the calls that a scan can wait behind (appends, closes, the schema, the clock and a source's notes) it starts a second try while the first is still under way.
The first definite reply counts, a refusal too, and the next call begins at its node. `ingest` and the Kafka source use the same class. The Python package has no call that appends, so it is unchanged.

| option | why not |
| --- | --- |
| Only remember the node that refused | The review measured it: 83 to 99 scans were still late in a hang of 25 s |
| A timeout of 200 ms | A slow disk or line would never get a try through. A hedged try keeps its chance |
| Copy every body after 200 ms | A batch of 1 MiB takes 10 s at 100 KB/s. Three copies would share that line, and all time out |
| Wait in proportion to the body | The line's rate is unknown at the first large batch, and small calls show only its delay. A safe guess of 4 KB/s makes a batch of 20 KB miss the allowance |
| Always probe, and never copy | It misses a node that answers probes while one connection or its disk is stuck. A small copy costs no more than the probes |

So a body of up to 2 KiB is copied after 200 ms. For a larger one, `Hedges` first asks the node for its health. If that takes another 200 ms, it asks the other nodes, and gives the first node twice their time again.
A full line delays all those probes alike, and causes no copy. Only the first option was measured; the others were rejected by reasoning.

**What it costs.** A site that takes over 200 ms to acknowledge gets each small call at every node, so at most three times. A large body at a node whose disk has just hung moves only once that node's health says so.

**Tests.** `HungNodeTest` gives each try a day, so a client that waits for a hung node never returns.

With the owner stopped for 25 s on real processes, none of 800 scans was late, and the worst waited 1,578 ms (one run, on a busy machine).
