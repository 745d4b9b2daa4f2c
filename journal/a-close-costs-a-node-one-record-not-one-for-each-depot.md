# A close costs a tally node a few records, and not some for each depot and twin

**The problem.** At the full size the alert reached its subscriber 20 to 45 ms after its twin had decided, and a node's first thread took 0.22 cores. Fleets of 40 depots showed neither.
Reading the path for terms of depots × twins found four, and a profile of two calm nodes at the full size then gave their weight.

| what a close did, with 600 depots and 8 twins a lane | share of a node's CPU | now |
| --- | ---: | --- |
| Each twin showed each depot's close as an item of evidence, and every node put each into RocksDB: 4,800 puts in front of the critical alert, and as many for each stream in the normal lane | 3.8%, 4.3% | One `BulkEvidence` for a stream, stored unread. The other seven twins' are known by their key. That is one put |
| Each twin read and wrote a key for each depot's furthest point, and sent all to every node, which parsed them into sorted maps and read the keys again | 4.5%, 4.5% | `KnownPoints` has them in memory. All that move together are one record |
| A cut asked each depot whether it had left or was silent, through streams | 1.3%, 1.4% for all of making cuts | Loops, and no question about silence unless some program is behind |
| Each body of an outbox was written, and read back for each receiver | 0.6%, 0.7% | The newest 256 KiB stay on the heap until a checkpoint counts them. A restart dropped them anyway |

The shares leave out RocksDB's compactions, which took up to 3% more. **They are what each change can gain at most. We have no profile of the full size after them in this entry.**
The same search found that [a lane without programs called every depot each second](bugs/an-idle-lane-called-every-depot.md).

## Evidence
A bulk's key is its stream, a hash of its depots' names, and its earliest close. So thinning keeps the last bulk of each set of depots, as it keeps each depot's last close, and a depot that is written off loses nothing.
A request for a seal's evidence takes, for each depot, the earlier of its own record and the first bulk that has it. The stores of formats 9 are read as they are.

- *Only skip the repeats.* Five lines, for seven eighths of the puts. But 600 scattered keys would still lie in front of each alert, and be compacted.
- *Key the bulks by time alone.* A look-up is then one seek. But it cannot know how far to search for a depot that a bulk lacks, and thinning has to compare sets.

Neither was built. **The price:** a request for evidence makes two seeks more for each set of depots that the fleet has had.

## Points
The records lie in a ring of 64, whose first has every point. Points only rise, so a start merges whatever it finds, and nothing is deleted.
One record of all points would be simpler, but is 16 KB, and any of 16 twins may raise a point ten times a second.

## The last seal's cut
It no longer waits for the rest of 2 ms that follows a routine cut. In a trace with 8 depots on a busy machine, the cut began 0.7 ms after the last seal at the median, and 3.8 at p90. We did not trace it again.

## What is left on the critical path
That trace had 745 alerts a close on one shard, and a load of 80 on 32 cores. These are medians of 31 closes, in ms after the last seal.

| cut made | alerts decided | values asked | values taken | answers taken | log written | synced | sent |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1.4 | 7.7 | 8.7 | 16.8 | 16.8 | 19.7 | 25.0 | 28.2 |

The answers can be taken before the values, since the other twin may be first. Deciding is a cold search for each alert's key, and disclosure a round trip. Neither may begin before the last seal. At the target a twin has some 40 alerts a close, and not 745.
The twin's sync of its points runs beside both, so dropping it would gain little.
