# A full-size node keeps programs' state on the heap, and may use two disks

**Problem.** A node of the target has 500 million facts, 32 GiB of memory, and 32 GiB of disk on two volumes. We wanted to know what it must hold before a run told us.

## The census

Programs' own state, from `SharingCosts` with plans for four shards, 17 million facts in 51 hours and a start at hour 50. It ran 310 programs of the shapes that were largest among all 3,011 at a seventh of that size. The last column is extrapolated.

| shape | bytes a fact | GB on a node |
| --- | ---: | ---: |
| `downstream` | 5.3 | 2.6 |
| `skipped_step` | 2.6 | 1.3 |
| `losses_by_period`, `lanes_losing`, `stuck_by_route`: kept by sender and receiver | 3.9 | 2.0 |
| `moved_while_held`: 53 copies of one state | 1.4 | 0.7 |
| the others | 2.7 | 1.4 |

**We had expected `missing_unless_contained` to lead.** It keeps 0.03 bytes a fact, and is now narrowed on one shard too.

The store, from `StoreCosts` with the benchmark's arrangements and a 256th of its journeys:

| arrangement | rows for each fact | bytes a row: columns, keys | GB on a node, extrapolated |
| --- | ---: | ---: | ---: |
| scans | 0.70 | 13.3, 9.6 | 9 |
| scans in the critical lane | 0.35 | 11.2, 9.6 | 4, and 4.06 in the real run |
| dispatches | 0.20 | 12.1, 15.3 | 3 |
| packings by container | 0.10 | 36.8, 2.3 | 2 |
| all shards' packings, gathered by item | 0.40 | 12.0, 25.3 | 7.5 on one shard |
| the same by container | 0.40 | 36.8, 2.3 | 7.7 on another |

With saved state, that is about 41 bytes of disk a fact on two shards and 56 on the two that gather. **The target of 32 is missed.** Keys are nearly half of the store, and 17 of each key's 24 bytes are its token.

## What we changed

- **No spill on a large heap.** State spilled from 16% of the heap, which dates from when rows lay there too. On the default 16 GiB it would have put 5 GB on the disk. The quota now counts twice beyond 8 GiB, and only its last 2 GiB are a margin.
- **A second volume.** A new file goes to the disk with more room. Names carry the checksum, so nothing records where a file lies.
- **Packings by container** get a dictionary for their key, and no index of the rows of each item. By the widths that saves 6 of 39 bytes. We did not measure it.

## Not gathering

That would save the fullest node 30% of its disk and of the rows that it appends. The last of these [was built later](a-sparse-recursion-fetches-its-links.md).

| idea | what stops it |
| --- | --- |
| Some hops by key, and a rule that sends all links home once a tuple outlives them | It needs no cycle and no expired facts. But it adds three stages to each close, and one deep nesting gives the program a private copy of the stream |
| Broadcast the recursion, and stop when all shards report the same count | Only for sets that never forget, so `missing_unless_contained` would still gather |
| The home shard asks the owners of its keys | The one to try. An owner's statement says how much of the home twin's outbox it has worked through, and the home takes its cut only if that covers its last question. It changes statements, drain checks and lifetimes |

Cheaper bytes: an id already holds 32 bits of its key's hash, so an invertible hash would save 4 bytes of each token, or 2 GB. Merging the key runs fully would save 1.5 GB.
