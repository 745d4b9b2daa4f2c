# A hub without a flag

**Problem.** One depot must take 100,000 facts a second. It took 83,000 with no program running, and
130,000 only with `up --busy-depots`, which turns on the optimizing compiler. That compiler cannot be
turned on in a running JVM, and a thousand quiet depots cannot afford it. So we looked for what the
simple compiler does badly, in profiles of the owner's thread, and avoided that.

| what | share of the thread | what we did | share after |
| --- | --- | --- | --- |
| SHA-256, three times a fact | 16%, and 45% at the replica | SipHash | 5% |
| a JSON parser for each line | 32% | a short cut for plain lines | 12 to 17% |
| asking RocksDB whether a fact is new | 20% | Bloom filters of the latest facts | 1%, and 4% in the filters |
| reading each second's count, to add to it | 16% at the replica | the open seconds are in memory | none |
| evaluating a large entry for each twin | up to half of 30% | `Unclaimed` keeps it for the others | not measured alone |

Each share is of the profile that led to that step, so they do not add up.

- **The hash.** The processor's SHA instructions are used only by the optimizing compiler. Fast
  hashes from libraries, such as XXH3, have collisions that hold for every seed, and a collision here
  drops an acknowledged fact. SipHash is a keyed function made for this, the key being the log's random
  name. We found no library with its 128-bit form, so it is written out, and tested against OpenSSL's.
  This changes the disk format.
- **The parser.** The short cut refuses nothing: it takes a line or passes it to the full parser, and a
  test holds the two to the same result on 100,000 damaged lines.
- **Is it new?** We guessed that a miss was dear because of a C++ exception in RocksDB's Java binding,
  and tried `keyMayExist` with a filter on the memtable
  (`alternatives/ask-rocksdb-whether-a-fact-is-new.patch`). That still took 22%. Our own two
  filters take at most 1 MiB, and a wrong "maybe" costs only a read.
- **The memtable** was 4 MiB: too little for a hub, and too much for a depot that fills it in half an
  hour. It is now 1 MiB, and 32 while more than 100 KiB a second are written.
- **The nursery** stays small, so a hub spends about 4% of its time collecting. Letting a busy depot
  raise its own heap ratios (`alternatives/roomy-heap-when-busy.patch`) gave 1.44 s of pauses in 40 s
  against 1.62, and 328 MiB against 220, in two runs that also differed in their parser. Dropped.

## Measured
`bench --depots 1 --rate 100000 --warmup 10 --seconds 20 --programs missing`, default settings, seeds
1 to 3, every answer right. Before (b1d87c6) and after ran at the same time, on a 32-core machine with a
load of 18 to 30 from other work.

| | before | after |
| --- | --- | --- |
| keeps up | no | yes |
| ack, p50 | 15, 20, 15 s | 27, 39, 34 ms |
| ack, p99 | 25, 30, 22 s | 110, 137, 158 ms |
| wait, p99 | 30, 35, 27 s | 116, 178, 175 ms |
| the busier member's CPU, cores | 1.29, 1.20, 1.28 | 0.88, 0.95, 0.95 |

**With all 11 programs it does not keep up** at that rate: acks were 21 s behind at p99, though every
answer was right. A hub that runs much may still want `--busy-depots`, which we did not measure again.

A body of 15 MB (148,000 facts; four each, on a busy machine) stalled its owner for 0.51 to 0.64 s and
was acked after 1.4 to 1.9 s. Now the first stalls it for 0.67 s, while its code is compiled, and the
others for 0.33 to 0.46 s, with acks after 1.0 s. Less would need a batch to be indexed in pieces and
still be all or nothing, which we have not built.

What is left on the owner's thread: RocksDB's writes 21%, parsing 17%, compressing for each twin 13%,
evaluating 12%.
