# Each repeat of a request brought the catalog again

**How it showed.** Of the first 40 seeds with lines, 50000017 failed: a new depot behind 256 kbit/s never registered its log. One tally node had sent its owner 334 replies, of 794 kB together.

**Cause.** A depot's node repeats a request every 200 ms, and each reply carried all the news that the node lacked, up to 1 MiB. The replies queued, each came after its request had been given up, and the next request drew more. The node's polls at its start drew the same news again. Pages of 256 KiB take 8 s on that line, and were asked for again after 0.5 s.

**Fix.** `CatalogTransport` already kept long messages between tally nodes from being repeated while they are on their way. That now holds for a depot from 1,200 bytes for a reply, and from 16 KiB for other news, and a depot has one such message at a time from each sender. They go in slices of 16 KiB, and `PageFetch` does not count the time while slices arrive.

It costs a receipt for each slice. News below 16 KiB, which a deploy sends to every node, costs what it did.

**What stays.** `PageFetch` still doubles its patience when nothing arrives. Pages that a voter fetches from a depot come whole, since a depot's parts are not believed, so it has no progress to go by there.

**Tests.** Both cases of `ThinDownlinkTest` failed before the fix.
