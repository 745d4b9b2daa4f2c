# N37: a large catalog, or a fleet with many shards, never started

**Found by** independent, model-written tests of the sites and of load.

**How it showed.** After a restart with 26 MB of programs, on lines of 250 Mbit/s, no voter rejoined. And three tally nodes with 128 shards never answered.

**Causes.** A voter queued all parts of its image at once, a connection drops what comes after 32 MiB, and one lost part lost the frame. Each repeated question queued it all again.
Worse, each new leader that had not yet applied its log put its whole copy into its first entry. No heartbeat passes such an entry, so another election followed, with another copy.
A node's links grow with the square of the shards, and nothing limited those.

**Fix.** `Courier` carries every long message of a tally node in parts of 256 KiB, each against a receipt: images, entries, snapshots, requests and news. A repeat is dropped before it is even encoded.
Raft's timeouts stand still while parts move. A voter that rejoins says where its log and copy end, and is sent only one that is newer. A leader logs its copy only if replaying its log does not reach it.
`up` refuses more than 16 shards for each tally node. That test had seen 21 work and 43 fail.

**What failed.** First only the voters' long frames were pulled in parts. All three then rejoined, but two ended before the catalog took a change. We take the elections above for the cause, by reading, and did not trace that run.

**Cost.** A message over 256 KiB takes a round trip for each part, and one more. A leader that dies while it sends one is replaced up to 6 s later, by the constants.

**Tests.** `LargeCatalogTest`, on simulated lines of 5 and 10 Mbit/s, and `ShardLimitTest`. Before the fix, a restart with 6 MB of programs sent 144 MB in 5 s.
