# The arrangements of a burst of deploys are backfilled in one pass, and history is skipped

**Problem.** At 60 depots a twin ended up with twelve arrangements, each with a pass of its own over the logs ([the profile](what-the-full-size-showed.md)).
One cause was a sum that saturated: an arrangement that kept its rows for ever never counted as near enough to be merged with a new one.

**One test of "near enough".** Two backfills are shared if the longer has at most eight times as far to go. That decides whether a reader waits, whether a new order takes over an older one's history, and whether a superseded backfill stops.
Taking every public column at once would need no such test, but would send columns that nobody reads (I1). Adding a column in place fails because rows have no identity.

**Backfills move in step** (`BackfillPacing`). Those ordered within two minutes of each other wait for the rearmost, and then have one limit, so a depot reads its log once.
The two minutes keep a stream of deploys from starving anyone.

**Why that matters more than it seems.** A new join need not sift rows from before its start, as long as no newer row has come. With that, the 3,011 programs cost 4 µs a fact of history, against 25 when all answers are wanted.
But one stream that finished first ended the skipping for all, and so did one scan with a wrong clock, a depot with a very short log, or a restart.

- **Holding new rows back** until the history is in would make streamed answers wait for a silent depot.
- **Sifting the new rows again** after each step is quadratic when a small depot is live throughout.
- **Chosen:** a row far beyond the backfill's limit is *early*, and its key goes into one Bloom filter. Old rows that come later with such a key are listed, and only those are sifted (`ArrivalOrder`, since [replaced](a-twin-pays-for-cache-misses-so-operators-count-them.md)).

A program that joins a live arrangement with one that is still being backfilled does sift all the latter's history.
