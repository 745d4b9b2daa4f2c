# N37: a large catalog, or a fleet with many shards, never started

**Found by** independent, model-written tests of the sites and of load.

**How it showed.** After a restart with 26 MB of programs, on lines of 250 Mbit/s, no voter rejoined. And three tally nodes with 128 shards never answered.

**Causes.** A voter queued all parts of its image at once, a connection drops what comes after 32 MiB, and one lost part lost the frame. Each repeated question queued it all again.
A node's links grow with the square of the shards, and nothing limited those.

**Fix, of the shards alone.**
`up` refuses more than 16 shards for each tally node. That test had seen 21 work and 43 fail.

**Test.** `ShardLimitTest`.

**Open.** We had the receiver pull long frames in parts of 2 MiB. All three voters then rejoined, but two of them ended before the catalog took a change, so we left that out.
