# History is gathered into large batches, and their keys are joined with the index in order

**The problem.** At the full size the rows took 480 s to come, and no tally node used more than 4.7 of its 8 cores. Searching and merging keys were 45% of both lanes.
[An earlier entry](a-large-depots-pass-gets-a-larger-window.md) had found the twin's thread idle for 40% of a backfill on 32 cores, and no cause.

## Where the time went

We put timers around each part of the normal twin's turn, and added up the tasks' time in each parallel phase. The tally nodes were each pinned to 8 of 32 quiet cores, with `-XX:ActiveProcessorCount=8`, and the depots to the other 16.

```sh
bin/tallymark bench --seed 7 --depots 16 --rate 240 --analysts 600 --depots-named 600 --shards 1 --up=--tally-heap=16g
```

That is 43 million facts. Each column is the run with the median time of three. In brackets is how many cores a phase kept busy. These runs ended once all programs were live, so their answers were not checked.

| seconds of the twin's thread while rows came | before | with [spare threads](runs-are-merged-on-spare-threads.md) | and large sorted batches |
| --- | ---: | ---: | ---: |
| unpacking and checking messages | 1.6 (5.3) | 1.9 (4.7) | 1.8 (6.3) |
| decoding, and filling the columns | 3.1 (3.5) | 3.5 (3.3) | 2.5 (5.4) |
| searching for keys; in the last column also packing them | 3.2 (5.3) | 3.8 (5.0) | 2.6 (5.6) |
| packing and merging keys and rows | 3.6 (5.9) | 0.7 (5.6) | 0.1 |
| finishing files, which waits for their last write | 1.2 | 0.9 | 0.6 |
| telling watches and hints of the rows | 0.9 (3.1) | 0.9 (2.8) | 0.5 (5.1) |
| programs | 6.1 (2.8) | 6.2 (2.3) | 3.2 (2.6) |
| cuts, taking messages, and being idle | 2.0 | 2.3 | 1.5 |
| **all, with the range of the three runs** | **21.5** (20.7 to 23.0) | **20.5** (20.2 to 27.9) | **13.1** (12.6 to 14.9) |
| appends | 2,550 | 2,570 | 260 |
| all are live, s | 37.9 (36.7 to 40.2) | 38.2 (37.8 to 49.3) | 30.3 (28.8 to 35.7) |
| CPU-s of the normal lane | 84 | 90 | 68 |

The first column was measured on another machine of the same kind, in turn with eae64049a, which was live after 38.9 s (37.2 to 42.7). The other two ran in turn, and the host was short of CPU during the first run of each. Collections took 0.9 s in each column.

**The thread was outside its turns for only 3% of the time.** It ran some 13,000 phases, each a millisecond or two long. We take the idle 40% on 32 cores to be its wait for their slowest tasks, but did not time that there. An append had 17,000 facts on average. Waking seven threads, and waiting for the last, cost a third to a half of such a phase.
Neither the windows nor the depots nor checkpoints bound the rate here.

## The design

- **`RowPass` gathers** about a sixth of what the arrangements hold, up to 12 MiB for each worker, which is two million facts on 8 cores. It waits for them for at most a second, and not at all for a small store or after a flow's last seal.
- **It acknowledges a message when it takes it,** and gathers the next batch between the two turns of the last. Otherwise the hub would stand still during each append, and the twin while it gathers.
  Seals wait with the rows (`GatheredRows`). When a flow is abandoned, its rows and seals are dropped together.
- **`KeyJoin` takes one range of hashes at a time,** about 4,000 keys, which fit a core's cache. It sorts them by two digits, and passes through each run in the order of its file. The rows of one key then lie side by side, so no hash table links them.
- **The sorted keys are the block of a new run.** A batch of over 4 MiB never enters the buffer. Smaller ones take the same join and end in the buffer, so the code that added keys one by one is gone, and so is the buffer that grew with the table.
- **Six small runs become one, and three large ones,** where it was four and two. By our count a key of the full size is then written 3.4 times, and not 4.6.

No file's format changed.

## Wrong guesses

**We expected the sorted join to take a third of the CPU,** since a trial with fixed entries of 24 bytes and no checksums had taken 160 ns a row against 650. It gains far less. `KeyCosts DIR 50 2 tokens BATCH` took 648 ns of CPU a row with the old code and batches of 250,000, and 620 with the new and 1,250,000, side by side on a busy machine.
In the fleet above, the search for keys took 17 CPU-s before, and 14 after with their packing, which had taken 3 more.

The old code already overlapped its cache misses, so both are bound by instructions. Each key that passes a directory costs the checksum of one or two lines and the decoding of a record, and by our estimate half of those are false positives, at a tenth for each run.
**Nearly all of the gain above is from fewer and longer phases.** Programs gain too, since each cut brings them ten times the rows.

Afterwards the rows' second parse was removed (4% of the lane's samples), since appending reads every value anyway. Only if it fails are the messages checked one by one. Messages are now unpacked in place, and short symbols become words eight bytes at a time.
Those three are not in the table, and were not timed.

| also tried | result |
| --- | --- |
| Ranges of 4,000 keys in place of 16,000 | Comparing texts fell from 13% of the join to 5%, but the total by nothing that we could measure. Kept |
| The JVM's usual limits for inlining | 490 ns against 504 |

| not built | why |
| --- | --- |
| Batches of 17 million rows, as in the trial | 4 GB on their way, and a close would wait a second for one |
| All keys in one table on the heap | About 10 GB at the full size |
| Every directory on the heap | 700 MB at the full size, and the heap would grow with the store |

## The cost

- A close that comes during a large batch waits for up to a tenth of a second, as before. No large turn begins while live programs answer a close, for up to 300 ms. Beside live critical programs a batch is an eighth as large.
- Progress of a backfill is up to two batches older than what has been taken. A depot that fails over meanwhile sends those rows again.
- The node's most anonymous memory rose from 3.3 GiB to 3.9, and its files at their largest from 1.5 to 2.0 GiB, since the last merges now all begin at once. The batch has a fixed limit, and so does not grow with the store beyond that.

## What stands in the way

Eight busy cores would need about 8.5 s for this lane's 68 CPU-s, and the node also spends 30 on optimizing its code and 21 on the critical lane. So the store's phases are now short of cores, and no longer of work.
The programs' phases use 2.6 cores, and nothing can be appended beside them, since they read what an append changes. Unpacking and decoding could be, for about 300 MB more heap.

**Not measured:** whether twice the shards on twice the cores backfill 1.7 times as fast. That needs quiet cores, and over 60 million facts, since a node's 60 CPU-s of compiling and planning do not shrink with its share.

**Memory was not reduced.** Before these changes a full-size node had 8.5 GiB of anonymous memory and 13.8 of mapped files, which is 71% of it, and others up to 77%. About 7 GB of its 18.3 on disk were keys.
Their last merges should free about 2 GB (estimated), but each needs four times its inputs of free disk, and that node had 4.4 GB.
