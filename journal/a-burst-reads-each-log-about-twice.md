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
All are single runs, with blinding and TLS. Those on one machine shared eight cores with other work, so trust their counts most.

**One depot with 10.8 million facts:** `bin/tallymark bench --seed 7 --depots 1 --rate 60 --analysts 500 --depots-named 600 --sample 2000 --up=--tls --up=--tally-heap=3g --up=--depot-heap=1g`.

| build | µs a fact at the hub | passes, both lanes | arrangements | spooled at most | the hub's peak |
| --- | ---: | ---: | ---: | ---: | ---: |
| before this work | 7.58 | not counted | 30 made | not counted | 1,341 MiB |
| crowds and BoringSSL, with plans that leave depots less work | 3.96 | 2.6 | 8 ordered | 123 MiB | 799 MiB |
| and the smaller spool, flags as filters, and skipping other streams' entries | 2.46 | 2.2 | | 15 MiB | 529 MiB |

That is three times the floor. The rows differ in several changes each, and in the machine's load, which alone moved the same code by a third. By itself, by the profiles:
the cipher went from 2.3 µs a fact (computed from 66 bytes) to 0.02, and Bloom filters were about 0.5 µs, which the last run still paid.

**3,011 programs on three or four small depots.** With gaps alone to end a burst, a twin made 63 arrangements and the hub read its log 13 times. With `DeployBurst` it ordered 9, and the hub read its log 2.1 times.

**The full fleet** (600 depots, 2 billion facts), before the last row's changes: each normal twin ordered 7 arrangements and replaced none. All eight ordered the scans within 1.2 s of each other. The hub used one or two of its eight cores, and the twins were the limit.

**What it costs.** A program that needs a long pass starts up to 5 s later, and one in a crowd up to 3 minutes later, even if it needs no history.
Nothing here looks at the benchmark's shapes, but we measured no other set of programs.

**Memory.** An ordinary owner with 3,011 programs and TLS took 134 to 162 MiB two minutes after the burst, where the target is 128. Without TLS it took 119 to 129.
Of 134, the heap is 42 (18 alive), RocksDB and other native memory 30, the written pages of the class cache 28, and compiled code 16.

## What failed
- **Reading history by scans that bypass RocksDB's cache** (`alternatives/read-history-by-uncached-scans.patch`) was to save 8 MiB. RocksDB's part of a pass rose by about a third, probably since each seek read the index again.
- **Smaller jobs** were to keep the collector from promoting their buffers. The hub's peak fell from 799 to 593 MiB, together with the smaller spool, but the collector still took 0.5 µs a fact. Most of that is the kernel clearing pages after each sweep.
- We expected the pass itself to be the cost. Its profile is flat: RocksDB 19%, compression 12%, AES for tokens 11%, and nothing else over 5%.

## What is left
- A new column or flag for all rows still has a window of them sent again, and that may not fit either.
- A program about one blinded value still has every depot read that stream's entries. The index that questions use could serve it.
