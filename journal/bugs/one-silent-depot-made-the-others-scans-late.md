# In a pipe, one silent depot made the other depots' scans late

**Found by** an independent, model-written test of the clients and connectors, on real fleets.

**How it showed.** `ingest scan -` was fed the live scans of two depots, and a member of one was paused for 15 s. The healthy depot got nothing meanwhile, and went on closing. Ten of its 22 punctual scans were refused as late, and a parcel that was scanned each second was finally "missing".

**Cause.** The command waited for every depot of a batch before it took the next. The Kafka source had had the same fault.

**Fix.** `DepotQueues` gives each depot a queue and senders of its own, for files and pipes alike. Reading waits only once 64 million characters are queued. A depot that fails ends the reading, and the others still get what was read.

**Test.** `DepotQueuesTest`. The tester's script broke before the fix, and holds now.

**Cost.** Up to 64 million characters of rows in the command's memory, where it was 8 million. On three busy cores, 400,000 rows for three depots took 3.4 to 3.7 s against 3.6 to 4.2 s, in three alternating runs, and 100 rows took 1.4 to 1.5 s against 1.3 to 1.7 s.
