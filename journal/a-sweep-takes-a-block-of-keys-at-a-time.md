# A batch's keys are swept a block at a time, and a large store waits longer for its batches

**The problem.** In [the second run at the full size](where-the-time-goes-at-the-full-size.md), keys were half of a tally node's samples during the backfill. These are the shares in two nodes' profiles, of 40,000 samples:

| part | % | part | % |
| --- | ---: | --- | ---: |
| joining batches with the index | 28 | collections | 9.5 |
| merging runs of keys | 13 | writing files | 9 |
| hashing, partitioning and first packing of keys | 4 | sockets and TLS | 10 |
| decoding rows | 6 | packing rows | 4 |

**We had misread that profile.** The join reads no rows. A run has each key's whole text, so the "random read" is of the run's own record, and a wider fingerprint would have saved only the false positives.
A record that passed a directory cost about 240 ns, on a busy machine, against about 20 for its cache miss. We blame three or four branches that depend on the key, and copies that each read what the last had just stored. There were no hardware counters to show it.

## The decision

- **`KeySweep` does each step for all keys of a block,** in a short loop with no branch on a key: test the directory, list the lines, load them, copy and check them, compare the ids, compare the stems in place.
  It reads the next record's id too, so a false positive ends without a second read. Every line is still checked, and every text compared.
- **Rows with one hash are searched for once,** so a busy key costs one search in a batch.
- **A store of over 12 million rows waits up to 3 s for a batch,** and not 1 s. At the full size a lane got about a million rows a second, so we infer that its batches were a third to a half of their limit. Their sizes were not recorded.
- **Less of a batch is alive during its join:** its bytes are let go once it is decoded, and its segments get their room afterwards. By our count that is 150 bytes a row, where it was 260. That pays for the larger batches, since each young collection copies them.

No format changed. For the same batches, a model-written comparison found the files of both builds equal by their checksums.

## What each change gained

`KeyCosts DIR 240 8 tokens 2000000` on 8 quiet cores, with a tally node's options, in turn, three times each, under the profiler. Both builds found the same rows.

| ns of CPU a row: median (range) | before | with the sweep, and a merge's decoding in two loops |
| --- | ---: | ---: |
| append and merge | 644 (581 to 685) | 475 (457 to 552) |
| the same, by the clock | 92 (83 to 103) | 69 (66 to 80) |
| of that, the join | 309 (287 to 318) | 203 (186 to 238) |
| merging | 138 (132 to 153) | 116 (116 to 136) |

The first run of all paid 66 ns more for writing than any later one, probably for memory that the machine had never touched.

The others are single pairs of runs, side by side on an overloaded machine, where unchanged parts differed by up to a tenth. The rows were the benchmark's scans, 22 to 37 million of them, unless a command is given.

| change | ns a row, before and after |
| --- | --- |
| Batches of 3.4 million rows in place of 1 million: `KeyCosts DIR 170 8 tokens` | 687 to 542, though collections rose from 10 to 37. That is 80 for each doubling |
| Stems of up to 16 bytes are copied as words in a merge | 25 to 10 |
| The sweep tries the next record itself, and leaves it to no single search | 113 to 107 for the three steps. Kept, since it takes no more code |
| A long number is read with one load | 55 to 42 for six values. With only the quick compiler, as at a depot, 71 to 70 |
| Less is alive, and files' buffers and columns' codes are used again | collections 36 to 25, and writing 64 to 60 |

With 24 million rows in batches of 300,000, and all changes but the wait: one key with a tenth of the rows (`busy`) went from 628 to 553, keys of 10 to 40 bytes from 910 to 823, and keys of 64 random bytes from 1,069 to 1,002. Those figures include over 100 ns of compiling.

**The gain for a whole fleet was not measured,** nor was the longer wait in one: only its effect on the store's cost was. One small fleet ran with all changes, on 5.4 million facts and 41 programs, and its 31 sampled answers were right.

## What failed

**We expected the join to fall to a third.** It fell by a third. Once its branches were gone, the misses showed: a row costs about one line of directories and 1.7 of records, and those push the batch's own keys out of the core's cache.

| also tried | result |
| --- | --- |
| One loop that reads a directory on the heap and tests it ([patch](alternatives/test-a-directory-in-one-loop.patch)) | 65 and 64 ns in one pair, and 49 and 44 in another. Not worth a second copy of the loop |
| Loading the likely keys' stems ahead of their comparison | 38 to 34 |
| A merge's blocks a quarter as large | merging 121 to 114, for four times the blocks on the heap |
| The words of a column's dictionary beside their slots | 44 to 42 |
| The JVM's usual limits for inlining | 678 to 649, nearly half of it the copying of stems that is now written out |

| not built | why, by our estimate |
| --- | --- |
| No merges until the backfill ends | A run has nearly an entry for each row, so the scans' keys would take 7 GB in place of 2 to 3, and a new key would search 175 runs |
| Merging five large runs at once, in place of three | It saves about 55 ns a row. But the keys would take 2 GB more of a disk that had 4.4 free, and programs would search more runs |
| A directory with half of the false positives | It saves 10 ns of searching, and costs 8 of writing |
| Three records to a line, so that none lies across two | It may save two fifths of the join and the merge, but is a third format of keys, and only for tokens |
| One index for both lanes | It would save the critical lane's third of the work, but a lane is [a twin of its own](a-lane-is-a-twin-of-its-own.md), with its own thread, files and failures |

## What stands in the way

**The aim of 1.5 µs a fact at a node is missed.** A fact has 1.35 rows in the two lanes, and the store alone takes about 700 ns for a row with all its columns, on a busy machine. The full size's machines were slower again.
No step has more than a tenth of the 475 ns: 49 to load and check records, 53 for the directories, 45 to write files, 39 to hash and partition, and 65 to pack keys, on average 2.7 times.
Beyond the store, a node spends a tenth on sockets and a tenth on collections, which also stopped its twins for 11% of the time.
