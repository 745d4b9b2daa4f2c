# A checkpoint writes only a program's new rows, in files

**Problem.** Each checkpoint wrote every program whole, through RocksDB and on the twin's thread. At the full size that is about 80 million rows for a node. Checkpoints rest for 50 times their cost, so they would have been many minutes apart, and a restart would have replayed as much.
Two of them, and RocksDB's copies, also had to fit on a disk that the store nearly fills.

**Roofline.** With windows of a day, about 0.01% of the rows change in ten seconds. The floor is those rows, at some 25 bytes each.

| option | why not, or why |
| --- | --- |
| Whole programs in files, and skip the unchanged | Every large program changes each second |
| Write the pages that are dirty | Searches splay their trees, so a read dirties a page. The layout of memory would become a stored format |
| A base and one growing delta | Its cost grows with the square root of the state: about 2 MB/s for a node, by estimate |
| **Layers, merged as in a binary counter** | Chosen. A row is written a logarithmic number of times |

A layer has its rows with their numbers, and a bitmap of the older rows that still hold. A store only clears one bit when a row changes or goes. The bitmap is our distance from the floor: up to a bit for each row and checkpoint, or 10 MB for a node.
A restored row gets its old number again, so the first checkpoint after a restart or a copy is small too.

- A layer that has lost a quarter of its rows is written again. Under an `offsite` limit every save is whole, or forgotten rows would stay on the disk.
- We first meant to compress layers. Tokens are most of a row and do not compress, so a layer only stores times and stamps as differences. 122 MB of the benchmark's state were saved in 31.
- Engines under 64 KiB stay in RocksDB, since a file costs a sync. Their three equal cuts are now written once.

**A restored twin still saves before it counts as a copy,** but at once, and not at its next turn. We could not show that senders keep their logs for a copied checkpoint until the new twin's first receipt, and that save is now cheap.

## What a restart costs

`bench --seed 1 --depots 6 --rate 56 --tallies 3 --analysts 3000 --depots-named 600` has 10 million facts. The node was restarted on 8 cores of a quiet machine, one run each. The builds differ in much else too.

| | 9b0abad2 | 9c769fda |
| --- | ---: | ---: |
| a full copy again after a kill | 20 s | 13 s |
| from an empty disk | 24 s | 14 s |
| copying the normal lane | 200 MB/s | 310 MB/s |
| bytes written for a fact, up to 20 s after all were live | 113 | 124 |

**We had expected restoring to be the cost, and it was sifting.** The workers took 24 CPU-s, which would be 20 minutes of CPU at the full size. In one process, with 3.2 million facts, restoring took 2.1 s and the first cut 5.4.
A third of that was `follow_containers` and `manifest`. They keep rows for ever, so nothing ever woke them to settle a cut, and a restart looked at every row since their start. A window now counts as a day at most. We did not measure that gain.
The rest is candidates that had been sifted ahead of their time. That share should fall with the traffic, since a segment then spans less time.

A long symbol is written before the row that has it. Our first layers wrote it in the middle of the row, which only the 57th seed of a squeezed simulation met.

**Left:** each checkpoint still writes every program's source and plan. A restarted twin reads all its files before it counts, which the disk's speed bounds. Nothing was measured above 10 million facts.
