# Larger batches and wider merges of keys gain nothing in a fleet

**The problem.** [At the full size](where-the-time-goes-at-the-full-size.md) a fact of a backfill cost a tally node about 5 µs, and we took most of that for keys. The aim was 1.5 µs.

## Where the time goes

In the rehearsal on separate machines, each of three tally nodes took in 288 million facts within the same 100 s, beside 762 programs. Their threads ran for 471 to 486 s, **which is 1.7 µs a fact, with the programs.**

| threads | CPU-s, in the three nodes | ns a fact, at the median |
| --- | ---: | ---: |
| the normal lane's twin and workers: appends, merges and programs | 263 to 301 | 920 |
| the critical lane's, which keeps its own rows | 63 to 74 | 260 |
| writing files | 37 to 48 | 160 |
| collections | 40 to 47 | 150 |
| sockets and TLS | 25 to 28 | 90 |
| the optimizing compiler | 12 to 15 | 50 |

The machines spent a quarter of their busy time in the kernel, and two cores of eight were idle. We infer that the 5 µs came from hosts that took 15 to 24% of the time, from four times the programs, and from a larger index. Nothing tells those apart.

In 15 s of a later run at the full size, one node's samples were 33% programs, 16% the join, 9% packing rows, 8% telling watches of new keys (`KeyWatches.search`), 7% merges and 7% decoding and hashing. Nothing was tried for the watches.

The store alone, with the benchmark's rows and all their columns, took 650 to 700 ns a fact for 32 million, on four busy cores. It allocates about 400 bytes for each. No method had over 5% of that.

| step | % of the store | a floor, ns, estimated |
| --- | ---: | ---: |
| joining a batch with the index, and packing its keys | 33 | 65, for 2.7 lines that miss the cache |
| decoding | 18 | 20, for 45 bytes |
| packing rows | 18 | 20 |
| hashing and partitioning keys | 10 | 10 |
| merging runs | 9, and more in a larger store | 30 |
| writing, and the rest | 12 | 20, for 60 bytes at 0.34 ns |

So the store is at about four times its floor, and the floor of a node, with both lanes and its sockets, is near 0.3 µs.

## What we tried

`KeyCosts DIR 180 4 tokens BATCH`, on four busy cores, in turn, three times each:

| | ns of CPU a row | runs, and bytes a row, at the end |
| --- | --- | --- |
| as it is: batches of 1.25 million, and three large runs to a merge | 370, 320, 360 | 9, and 9.9 |
| six large runs to a merge | 320, 337, 437 | 11, and 11.6 |
| batches of 3.33 million | 215, 274, 388 | 7, and 10.1 |
| both | 227, 272, 364 | 8, and 10.8 |

[Both together](alternatives/larger-batches-and-wider-merges.patch) then ran against their parent on 32 quiet cores, in turn, with 81 million facts. All sampled answers were right.

```sh
JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=8 bin/tallymark bench --seed 7 --depots 16 --rate 450 --analysts 100 \
  --depots-named 600 --shards 1 --warmup 1 --seconds 4 --sample 300 --up=--tally-heap=16g
```

| | as it is | with both |
| --- | --- | --- |
| µs a fact at a twin's node, with planning and compiling | 2.09, 1.86, 1.91 | 1.98, 1.87, 2.00 |
| all are live, s | 31.9, 28.9, 29.0 | 31.3, 29.8, 31.4 |
| a node's pauses for collections, s, in the worse node | 2.9, 2.1, 2.2 | 3.5, 2.4, 2.6 |
| the longest of them, ms | 375, 89, 106 | 619, 112, 116 |
| both nodes' memory, GiB | 8.5, 8.0, 8.8 | 13.0, 10.4, 10.3 |

**Neither was kept.** A batch is alive while it is joined, so each young collection copies it, and those pauses also stop the critical lane.

## Wrong guesses

- **A first single run showed 15% for the wider merges.** Three more showed nothing: what the merges save, the join pays for two more runs.
- **We expected the larger batches' quarter to show in the fleet.** A store of 81 million rows takes few batches at their limit. At 500 million it might gain 7%, by our estimate, and that was not measured.

## What stands in the way

The aim is missed by about a tenth at a quarter of the size. What is left is spread over a dozen steps of 20 to 50 ns.
Larger batches would pay if their arrays were used again, and so left the young generation. That needs one pool for `NewRows`, `PieceKeys` and the buffered segments, which programs read from other threads.
