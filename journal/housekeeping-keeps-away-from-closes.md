# Housekeeping keeps away from the closes, and a close keeps its round at the due time

## The problem
`missing` must answer within 50 ms at p99, and waits for the slowest of 1,200 processes. These are ms after a close was due, at 600 depots, before the changes below:

| depot processes on each machine of 8 cores | begun | synced | committed | at the subscriber |
| --- | --- | --- | --- | --- |
| 63: the median depot; the slowest, at the median close | 2.8; 23 | 9.9; 52 | 17; 62 | 127 at the median, beside a failing normal lane |
| 31 | 1.7; 10 | 5.3; 25 | 11; 34 | 36 at the median, 72 at p99 |

**The floor** is one sync at each member, side by side, two at the tally node, and six hops with the disclosure. At the 3 ms of a sync on those machines that is about 15 ms.
The median depot is within twice its share of that. The distance lies in the queue for a shared machine's cores and disk, and in whichever process is unlucky.

## What a close costs
An owner with eight twins in two lanes over TLS, by `perf` over the first 75 ms of each second:

| part | share |
| --- | ---: |
| making the seals, in each of two lanes | 18% |
| TLS and sockets, for 17 messages | 19% |
| deciding the close, and writing it | 10% |
| the two syncs' threads | 7% |
| reading the replica's answer, and committing | 8% |
| the compiler and the collector | 6% |

No Java method has 1%. The largest items are the kernel's switches between threads (14% over the whole second) and calls through interfaces (7%), which miss the caches: the code is cold each second.

## What changed on that path
Two groups of four depots ran in one fleet, so that the machine's other work disturbed both alike. The figures are medians of 80 closes, in µs of CPU from 30 ms before the second to 60 after. Each trial ran once.

| change | thread | before | after |
| --- | --- | ---: | ---: |
| A seal skips its empty lists without streams, and a turn's seals are handed to the sockets together | each feed | 594 | 427 |
| Only the heartbeat is left on the second; a member's tick is at mid-second | the replica's first | 1,066 | 829 |
| Frames go straight into a direct buffer, and a close is decided without streams | the owner's first | 2,554 | 2,458 |
| all three | the pair | 5,953 | 5,356 |

That is 10%. A twin also begins its sync at the last seal, where it began after deciding. That hides up to 2 to 4 ms at the full size, by the steps' times; it was not measured by itself.

| tried | result |
| --- | --- |
| More inlining by the quick compiler | 6% at the owner in one trial and nothing in a second, for 4 MiB more code. Dropped |
| Netty's older allocator, without its recycler or checks | no change in CPU. The allocator stays, for its memory |

**A wrong guess:** we expected barely compiled code. After a minute the interpreter had 0.5% of the samples.

## Whatever can befall one process befalls every close
A quiet owner's young generation fills every 20 s, and a third of its garbage or more is made by closes. So by arithmetic some ten owners collected during each close, for 1 to 5 ms, and far longer on full cores.
The same holds for RocksDB, which begins a new log every few minutes. The next sync then has two files and their directory.

| work | was | is |
| --- | --- | --- |
| young collections, at tally nodes too | wherever the space ran out | at 650 ms. Java has no call for one, so `YoungCollections` fills what is left once that would not last two seconds. A busy node is left alone |
| full collections at depots, of 70 ms or more | from 250 to 750 ms | from 200 to 333 |
| a new write-ahead log | at some write | when a quiet store is tidied, at mid-second, and three quarters full |
| the ledger's traffic, for up to 3,000 programs | anywhere | from mid-second |
| a spare's beat, fetch and sync | on the second | at mid-second |
| compiling | at the close's priority | at a nice value of 5 |

In three minutes of one owner's log, all eight young collections after its start came at the chosen moment. The price is about a tenth more of them, and a third more flushes.
Their effects were not measured one by one, since one machine has too few processes to show them. None of this depends on the programs that run.

## At the full size
One run each, with 63 processes on each depot machine. The runs differ in much else.

| the slowest depot, ms after the close was due: p50; p99 | begun | committed |
| --- | --- | --- |
| before, at the peak | 23; 389 | 62; 412 |
| before, during a backfill at the usual rate | | 46 |
| after, at the peak | | 30; 82 |
| after, calm | 9; 22 | 31; 55 |

**The target is still missed:** the subscriber heard after 62 ms at the median, and 165 at p99. The last seal took effect at a twin 11 to 28 ms after it was made. We did not find out why; the twin's own thread was mostly idle. That run did not yet move the tally nodes' collections.

## A pair's CPU is still over its targets
| quiet cores, alternately | before, three runs | after, two runs, with a second fleet on other cores | target | floor |
| --- | --- | --- | ---: | ---: |
| ms a second, at 20 facts in 5 calls | 23.1, 20.4, 22.0 | 24.7, 23.9 | 18 | 9.1 |
| CPU-s a million facts | 7.1, 7.3, 7.3 | 6.9, 6.9 | 5 | 2.5 |

Side by side on a busy machine, the two builds took 25.9 and 25.3 ms, and 7.6 CPU-s each. So neither figure has moved. Of the first, the syncs' threads are 28%, HTTP 17%, the peers' sockets with the replica's append 17%, and the feed 9%.
Of the second, the syncs are 21%, appending and indexing 16%, the feed 13%, and the collector 11%. Parsing is 5%.

## What would reach the floor, and why it was not built
| design | gain | why not |
| --- | --- | --- |
| Commit a *promise* of the close 100 ms ahead. Any fact that comes first voids it; else the owner seals at the due time with no round, and a successor must make the same close | all of the commit, 11 to 34 ms | A site that fails in those 100 ms has closed without its grace, though it could take no facts (I2). Twins would know a point that no log has, which is how they tell an old copy. The gain is mostly one for depots that share machines |
| Sync only the mark, with each write twice, and the log later | one sync of two, and about an eighth of a quiet pair's CPU | [As before](the-mark-is-synced-beside-the-log.md): after a power cut one file is the only copy |
| Acknowledge only every fourth seal | a fifth of an owner's CPU with 16 flows, but none of it at the close | a lost seal would cost a second |
