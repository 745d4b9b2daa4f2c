Replaced by [Facts are indexed in pages by time](facts-are-indexed-in-pages-by-time.md), as to the index.

# Closed facts need a smaller index

## The problem
The aim is 32 bytes a fact on each copy. [The first measurement](facts-are-stored-once-and-indexed-by-hash.md) gave 28.9, with
short parcel numbers and batches of 1,000. On the benchmark's traffic the hub took 35.2 and an ordinary depot 48.4.

We guessed that small batches were the cause: a digest and a key for each entry. Writing each kind of key of an ordinary depot to a table of its own said otherwise.

| bytes a fact, with zstd | blocks of 16 KiB | 64 KiB | 64 KiB, level 9 |
| --- | --- | --- | --- |
| entries with facts | 21.1 | 20.1 | 19.1 |
| closes, one a second | 3.3 | 3.3 | 3.3 |
| the index | 14.1 | 14.1 | 12.8 |
| counts for each second | 0.5 | 0.4 | 0.4 |

That is 39. The rest was filters, and tables that had not reached the last level and so had only LZ4.

## Options
The first three were only reasoned.

- **A shorter hash.** Three bytes less for a chance of losing a fact that is 16 million times greater. No.
- **A short hash and the position, from the start.** Each new fact would need a seek where it now needs a Bloom filter, and
  facts of one millisecond would collide by the thousand.
- **No index for old facts: search the log.** Smallest, but a retry of scattered old facts would read all of it, and never finish.
- **Pack the keys once they are closed.** Chosen. No fact can come among them any more, so 512 keys become one value with 16 bits of
  each hash and the position of its entry. A match is confirmed by the row itself, so this part of the index is exact. New facts
  never touch it. Each member packs for itself, 4,096 keys at a time, under committed closes only.

Depots now also use zstd at every level, and a close writes its time once.

## Measured
`dev.tallymark.cli.bench.DepotStorage DIR examples/northgate/schema.dl DEPOT 600 11112 HOURS REPORTS` writes one depot's share of the benchmark's
traffic to a real store, with an upload of each stream and a close in each second. It has no HTTP, no replica and no sync. The machine was shared and overloaded.

| | facts | in an upload | bytes a fact before | after | facts/s before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `d123`, 24 hours | 940,707 | 17 | 48.4 | 29.4 | 43,000 to 68,000 | 57,000 to 71,000 |
| `hub`, 2 hours | 8,553,184 | 448 | 35.2 | 23.7 | 195,000 to 199,000 | 196,000 to 215,000 |

These are all tables after a restart. While it ran, the small store went from 22.5 to 29.3 between compactions.
The write-ahead log is not counted. It holds up to a memtable: 1 MiB at a quiet depot, and 32 MiB at a busy one.

**One depot as it fills** (`d000 1 11112 6 12`, stopped at 210 million facts, 23.3 bytes each). The rate was 183,000 facts/s for the first
19 million and 210,000 for the last 21 million, and between 128,000 and 187,000 in the reports up to 168 million, with the machine's load.
The first try gave only 89,000: five minutes of disorder at this rate is 3 million facts, and the filters of new facts held half a million.
They now grow where that happens.

## Starting without reading everything
A node checked every block before it started, because [damage that nothing read](bugs/what-the-scripted-check-found.md) once cost acknowledged facts.
Now it does so only up to 128 MiB. A larger store serves at once and is checked meanwhile. Every read checks its own block, so damage
cannot be served or copied. What an unchecked store must not do is count as the good copy: until the check ends its node replaces no
partner and expires nothing, and its health says `"checked": false`.

After a `kill -9`, that store of 4.96 GB opened in 480 ms. Checking it took 1.7 s more, probably from the page cache.
