Replaced by [Backfills of rare symbols use the index of symbols](backfills-use-the-index-of-symbols.md).

# Old segments of the log get filters in idle time, after a backfill has lacked them

## The problem
A program about one parcel or route made every depot read its whole look-back, to find a handful of facts or none. The log could be searched only by time.

## Options
- **A filter in each entry, written with it.** An ordinary depot's entries are small, so the cost of a backfill is in reading entries, and these filters would have to be read too.
  Both members would also hash every symbol of every fact, and existing logs would have none. Not built.
- **An index from each symbol to its entries.** That is a key for each fact again, which [we had just removed](facts-are-indexed-in-pages-by-time.md). Not built.
- **A filter for each segment of about 16,000 facts, built by the first backfill that could use it.** Built first. It costs nothing at ingest or at a close, needs no conversion, and is derived data.
  But that backfill took 2.2 times the CPU. With 3,000 programs deployed at once on 600 depots, building took a third of the hub's thread, just when the whole fleet was waiting for it.
  We had guessed that a cohort would soon meet hits everywhere and back off. A cohort of programs about single parcels does not.
- **The same, built when the lane is idle.** Chosen. A backfill only notes where it found no filter. Once the lane has had no backlog for 200 ms, it builds there, for one millisecond in five.
  The backing off was no longer needed. The option before it is commit 2e1e4b86.

A filter is a Bloom filter of the segment's public symbol columns, at two bytes for each distinct value. That is at most two bytes for a scan, on top of its 21, and only at the owner.
Private columns are left out, since what is skipped shows in the timing of seals. The filter is 40 lines of our own: Guava's would add a large jar and its classes to 1,200 processes.

## Measured
Two depots with 10 million facts in all, and programs that match nothing, deployed one after another on a busy machine. A test of a number cannot use filters, so it shows what every narrow program cost before.

| the program asks for | CPU at the larger depot, s | from PUT to live, s |
| --- | --- | --- |
| a number | 1.22, 1.11, 1.53, 1.50 | 1.8 to 2.2 |
| a parcel, the first time | 1.54, and 4.1 in the next 25 s | 2.2 |
| a parcel or a route, later | 0.11, 0.07, 0.05 | 0.5 to 0.6 |

## What is left
A cohort skips only what all of its members can skip, so one broad program makes it read everything. Backfills of arrangements, and stateful parts that share a pass or wait for a close, do not use filters.
Facts since the last build have none, so a narrow program always reads those.
