# A burst of deploys orders each stream once, and reads each log about twice

## The problem
A burst of 3,011 programs made a twin order 45 to 85 arrangements, and the hub spent 18 to 139 µs on each stored fact. The floor is one pass, about 0.8 µs, and the target is 3.
A node of the full fleet has room for one copy of the scans, so a second one is not only slow.

We first made the costs countable, since counts do not depend on a machine's load. A twin now logs an arrangement when it is *ordered*, and a depot logs how many facts it has read again.

## What was wrong
1. **The burst was never seen as one.** With 600 depots a twin takes new programs every 3 s, and a gap of 3 s ended a burst. The old log showed arrangements in lumps 3.3 s apart.
2. **Its first seconds are slow and uneven,** while the compiler warms up. Gaps of 0.3 to 1 s released the whole stream at once, and a later column had it sent again.
3. **Rows and cohorts each had their own idea of a burst.**
4. **The cipher cost twice the pass.** See [TLS is done by BoringSSL](tls-is-done-by-boringssl.md).
5. **The lane built Bloom filters for the whole log,** because one early program had a rare constant.
6. **A program about departing trailers had every departure sent,** since a flag was a column and not a filter. In the full fleet that was a second copy of 36 hours of departures.

## Decisions
- **`DeployBurst` is the one judge of a crowd.** It is told when a change is being put off, and forgets two programs a second, so a pause does not end a crowd and steady changes never make one. A longer pass waits through longer gaps.
- **Whole streams do not wait for the end.** They are ordered once 500 programs have added nothing to them. In the full fleet that was 22 s into a burst of 61 s. If a later program does add something, the elder pauses, and little is lost.
- **No second copy that need not be, or would not fit.** A table that lacks only older rows gets an arrangement *aside*, with its own columns and window, and moves to the elder as soon as it can. So does one with a new column, for good, if the elder takes over half of the free disk.
- **A flag that all atoms of a table require is part of its filter** (`TableRows`), if the table has a constant too. Without one it still reads the whole stream, since a flag such as "is a parcel" holds for most rows.
- **Rows are not spooled for a pass that is far behind.** A cohort with a few extracts runs through the log in seconds, and rows go at the twins' pace. Sharing that reading would put 28 bytes a fact on the disk to save about 0.4 µs. So there are two passes, on purpose.
- **The twin takes all that the hindmost depot has, and lets the others be 20 minutes ahead.** With a lead of 2 minutes, all waited at each close while the hub sent 18 windows one after another. That is by arithmetic; we did not measure it alone.

| other options | why not |
| --- | --- |
| Widen in place: send wider rows into the same arrangement, and drop the old ones behind them | It would never need two copies. But every sift, counter and chain of keys would need a floor by position, and old rows would mix with live ones. Not built. |
| Add narrow programs' columns to the whole stream, blank in other rows | One rare route would widen every row, and its removal would have them all rewritten. |
| Hold cohorts back, to ride with the rows | A lone program would wait minutes for somebody else's backfill. |

## Figures
FIGURES

## What failed
- **Reading history by scans that bypass RocksDB's cache** (`alternatives/read-history-by-uncached-scans.patch`) was to save 8 MiB. RocksDB's part of a pass rose by about a third, probably since each seek read the index again.
- **Smaller jobs** were to keep the collector from promoting their buffers. The hub's peak fell from 799 to 593 MiB, together with the smaller spool, but the collector still took 0.5 µs a fact. Most of that is the kernel clearing pages after each sweep.
- We expected the pass itself to be the cost. Its profile is flat: RocksDB 19%, compression 12%, AES for tokens 11%, and nothing else over 5%.

## What is left
- A new column or flag for all rows still has a window of them sent again, and that may not fit either.
- A program about one blinded value still has every depot read that stream's entries. The index that questions use could serve it.
