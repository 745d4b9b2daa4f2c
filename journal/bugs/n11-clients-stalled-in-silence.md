# N11: Clients stalled in silence

**Found by** the review of 08e68a77.

**How it showed.** Both connections of a subscription came to be at one node, which was then cut off. Half a reply was awaited for ever. `ingest` never finished on a slow line, nor a history load whose first rows had expired. A `FactWriter`'s callback could wait for its own thread.

**Cause.** Attachments moved without regard to each other, and keep-alives passed for health. A request's timeout covered all of the upload and none of the reply's body. The load stopped at any expired row.

**Fix.** Attachments keep apart. Without news, a subscription sends a scout to the other nodes, and Python and the PostgreSQL sink move on. A body has a limit on silence. Batches shrink after a timeout, and grow again. Expired rows are counted, and the load goes on. A callback never waits for the writer.

**Tests.** `ClientFaultsTest`, `SinksTest`, `PartialResultsIT` and `IngestTest`.

**Cost.** A subscription with no news for 10 s has one more connection. Python and the PostgreSQL sink can move from a quiet node to one that is cut off, which delays the next answer by some seconds.

**Attempts to break it.** A table or a program cannot be split, and still had 10 s for each try, so on a slow line it never got through. Now each try that times out gives the next three times as long, up to a second more for each 4,000 characters (`ClientFaultsTest`). So a second node that hangs is left later. The whole call still ends at its own limit, which `--timeout` raises.
