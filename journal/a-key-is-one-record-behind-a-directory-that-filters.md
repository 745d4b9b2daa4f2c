# A key is one record, behind a directory that is also a filter

**Problem.** At [the full size](the-first-runs-of-the-whole-target.md), appending took about 2 µs a row. On a node whose files were all cached, 41% of the store's samples were the search for a new row's key, and 32% the merging of keys.
Later in the run, programs' searches for keys were 28% of all that node's samples. A block of keys had five arrays (filter, buckets, tags, states, texts), so a hit read five lines on five pages.

## The roofline

A loop in C over a cached, mapped GiB takes 560 ns for a load that depends on the last, and 21 to 27 ns for one that does not. These virtual machines spend it on page tables. So count the misses, and overlap them.

| for each row, with 60 million entries in the index | floor, ns |
| --- | ---: |
| about 6 lines: the buffer, three or four directories, and a record | 130 |
| about 4 copies of 21 bytes into the page cache, at 0.34 ns a byte | 30 |
| hashing, sorting and checksums for those copies (estimated) | 100 |

**We reach 740 ns of CPU, or about three times the floor. The aim of 300 to 500 is missed.** With whole rows, 42% is the index, 22% merging, 16% decoding and 14% packing the columns. No line has over 4%, and the loads that run ahead have 10% together. What is left is instructions, not misses.

## The design

- **A record** has a key's count, last row, the low bits of its id and its text, side by side: 18 bytes for a token.
- **A word of the directory** serves four keys. It has the place of the first, and a bit for each of about 38 parts of its range. A clear bit ends the search, and the set bits below a key's own say where its record is. An absent key costs one miss, and a present one two.
- **Runs under 128 MiB have their directory on the heap,** where it needs no checksum. It replaces their Bloom filters.
- **The hash stands for the last four bytes of the text.** It permutes them under a secret hash of the others, so it can be undone.
- **Four small runs become one during a backfill,** and the buffer grows with the table to a million keys. Once no buffer has filled between two saves, a run is merged when the newer ones have half its size.
- **A merge is one counting sort** of all its inputs, since ids are spread evenly. The sort of each batch of new keys is gone: a partition's part of the index is local enough.
- **Addresses are worked out first, and loaded by a loop that does nothing else.** Reads of scattered rows do the same.
- **Hot keys** are indexed in sorted arrays by partition, and merged between sampled bounds, on all cores. They were in one `TreeSet`.

Files of store format 6 are searched as they are, until a merge replaces them. Rewriting them at the start would need room that a full disk lacks. Their rows hold the old hash, so such a twin keeps that hash, and does not save the four bytes.

## What it gained

`KeyCosts DIR 160 8 tokens`, on 8 cores of a quiet machine, alternately, three times each. Both builds found the same rows. It ran before merging was spread over the appends.

| ns for each row or search: median (range) | before | after |
| --- | ---: | ---: |
| append and merge, CPU | 1,237 (1,106 to 1,250) | 743 (703 to 793) |
| the same, by the clock | 220 (198 to 257) | 137 (131 to 161) |
| search in batches | 834 (801 to 1,314) | 302 (287 to 516) |
| search one by one | 1,735 (1,631 to 2,066) | 1,128 (1,023 to 1,489) |
| bytes of keys | 9.3 | 7.9 |

The rest are single runs on a busy machine, in ns of CPU. `StoreCosts examples/northgate DIR 32 40 4` keeps 53 million facts:

| for each fact | before, two runs | after |
| --- | ---: | ---: |
| append and merge | 1,428; 1,480 | 935, and 39 when calm |
| `missing` | 379; 312 | 153 |
| `not_received` | 671; 656 | 317 |
| bytes | 31.6; 29.3 | 29.0, and 26.5 when calm |

Each part by itself, by taking it out of `KeyCosts DIR 60 2 tokens`, beside a run that had it:

| without | time | bytes of keys |
| --- | ---: | ---: |
| directories on the heap | +16% | |
| the hash that can be undone | +10% | +21% |
| the larger buffer | +9% | +3% |
| merging four runs at once | +5% | −4% |
| batches over 2 MiB | +3% | +7% |

The merge when calm took four runs to one at 50 million rows: 8.7 to 6.5 bytes of keys a row, and 394 to 261 ns a search. The short loop took a read of a scattered row from 136 to 86 ns.

**Outside the benchmark.** With keys of 10 to 40 characters (`names`, 16 million rows), an append went from 1,229 to 870 ns, and a search in batches from 992 to 256. With 5,000 hot keys (`hot`, 10 million rows), an append went from 1,979 to 672.

**What it costs.** During a backfill, the buffers of `StoreCosts` take 221 MiB of heap, and took 133. A merge keeps a few MiB for each worker. A calm table copies each key more often. A million keys would have forced 300 MB of merging at once, so each append now does its share.

## At the full size

In one profile from the middle of the backfill, indexing new rows had 27% of the normal lane's samples, and packing and merging 14%. They had 33% and 29% before, but much else changed between the two runs.
The twin's thread spent about a quarter of its time in `write`, where only one thread can work on a file. By our estimate of 90 bytes for each row, that is over 2 ns a byte, and not the 0.34 of the table above.

## What failed

- **The records alone gained next to nothing:** 1,339 against 1,444 ns a fact at 116 million facts, and `missing` got slower by half. We had merged four runs at every size, which left too many, and probed each in its file.
  We had also taken the loads that run ahead to be free, but with some 60 instructions between them they cost about 90 ns each.
- **Pages of 2 MiB.** Linux caches and maps a file in such pages if it is written in pieces of that size. A dependent load then takes 310 to 360 ns, but an overlapped one still 21. Writing took 2.3 to 3.9 ns a byte in place of 0.34, probably because the virtual machine gives free blocks of that size back to its host.
- **Blocks of half the size,** to fit a merge into a core's cache, changed the time by under 2%.

## Not built

- One table from ids to states on the heap would make a search one miss. We estimate 2.7 GB on a full-size node, to be rebuilt at each restart.
- One index for all streams of a key still [ties their expiry together](rows-stay-in-order-of-arrival-and-keys-lie-in-runs.md). Comparing texts across streams is now 11% of the two programs above.
