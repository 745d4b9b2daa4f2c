# A calm site's cost is cold code, and it was not halved

**The target was half of eae64049a's cores. It is missed: a site costs what it did then.** The changes below took back about 9%.

## Against eae64049a
```sh
lab/bench/site_cost.py --seconds=60 --seed=83 --depots=6 --hub-share=0.17 --tallies=8 --shards=4 --spares=1 --tls \
  --history=1 --analysts=3000 --depots-named=600 --warmup=30 --sample=10 --up=--tally-heap=3g
```

The three builds ran **side by side,** three times, on 32 cores that ran nothing else. eae64049a takes `--up=--spares=1 --up=--tls`. There is no office, so these six sites also make all disclosures.
Eight runs checked 3,772 to 5,431 answers each, and found them right. The first of eae64049a was measured, but met our timeout before its check.

| a site of three | eae64049a | now | with lambdas as classes |
| --- | --- | --- | --- |
| ms of CPU a second | 37.7, 39.6, 35.0 | 38.5, 40.9, 36.5 | 39.0, 41.2, 35.7 |
| without the compilers and the collector | 36.8, 38.3, 34.0 | 35.7, 38.9, 34.3 | 35.7, 39.1, 33.4 |
| private MiB | 297, 281, 281 | 280, 280, 279 | 278, 276, 276 |

## Where it goes
This is a site before the changes, with an office, 4 tally nodes and 3,000 programs, on a busy machine. It makes one close and takes about 1.4 calls a second, for 29 ms: 18.5 at the owner, 6.6 at the replica and 4.0 at the spare.
The shares are from 19,855 samples of nine processes. A hub was not profiled.

| cause | % | of which |
| --- | ---: | --- |
| sockets: Netty, TLS, epoll and the loop's tasks | 33 | the kernel 12 |
| the feeds' turns and wake-ups | 14 | |
| syncs, of the log and of its mark | 12 | the kernel 6, and most of the rest is handing over between threads |
| ten replaced programs a minute: the catalog's news, and amending 16 flows | 10 | |
| the ledger's counts of tuples and bytes, with their compactions | 10 | |
| the pair's protocol, the log and the timers | 12 | |
| the scanner's HTTP call | 3 | |
| the compiler and the collector | 3 | |
| other threads | 3 | |

By layer, an owner spends 21% in the kernel, 58% in compiled Java, 11% in the JVM and 10% in native libraries. The interpreter has 0.4%, so **the code is compiled.**
No Java method has 1%, and about 2,500 were sampled. The largest item is the stubs of virtual calls, with 7%. Cloning an enum's values for each message had 0.6%, which is some microseconds a clone.
So each method that a burst of work touches pays for its own cache misses. That is inferred, since the machine has no hardware counters.

**The floor.** A C program that wakes twice a second took this much CPU here, in µs: a wake-up 35, an append with its sync 210 more, a send 40 and each further one 13, and waking a thread 8.
Six syncs, 30 sends, 20 reads and 25 wake-ups make about 3.5 ms. A site takes eight times that.

**The close's path,** in ms after it is due, at the median of six owners on a busy machine: begun 1.6, logged 1.8, synced 3.6, committed 6.6 and sealed 7.0. That run's members spoke through the fault proxy.
The first step is the rounding of two timers to milliseconds, and the next two are the disk. We changed none of them.

## What changed
Sites with and without these ran in one fleet, four of each, once, for 65 s. Their traffic differs, so they were compared at an equal cost of syncs: 25.3 ms before, and 23.0 after.
The last two rows came later, and are not in that figure. Each change's own gain is its share of the profile before and after.

| change | % before | after |
| --- | ---: | ---: |
| The ledger saves its traffic as one **sheet,** which the other nodes store unread. It was a read and a write for each program, at each node, each minute | 10.1 | 2.2 |
| Whether a lane has programs is kept for each page of the catalog | 1.3 | under 0.5 |
| An amendment's readers and blanks are read without streams | 4.0 | 3.3 |
| The meter no longer unpacks each bundle, under one lock, to count its seals | 0.7 | 0 |
| The spare's chunk leaves with the beat, so it sends no fetch | 1 message of 9 | |
| The thread that accepts connections no longer wakes each second | 0.6 | 0 |
| With 600 sites, a change of the catalog and the next call visited every site | 1.2 at an owner, and 2.7 at a node that forwards | not measured |
| A change of the pair compares each pulled page of the ledger by one scan | 15 at an owner, in a profile with such changes | not measured |

A later sheet of a series has all the entries of an earlier one, so only a reading of the ledger or a new series files them under their own keys. A crash still loses a minute at most.
Our first version sent the spare's copy under the partner's id, so the spare's answer ended the repeats. `TrafficSheetsTest` caught that.

The unasked chunk is one that a fetch would have brought, and is checked by the same digests. `pair.pml` leaves a spare's warming out, so it is unchanged.
Our first version began the stream to a spare anew after each such chunk, and a slow spare then fell behind a peak. `SlowSiteTest` caught that.
The campaign of power cuts passed afterwards, with 10 faults, 25,906 facts and 22,684 answers. It cut no spare, so only the 300 seeds of `SiteUnderFaultsTest` try the chunk under faults.

## What failed
Each ran once, at one to four sites of a fleet whose other sites were unchanged. Differences of under 3% are noise.

| trial | CPU | price |
| --- | ---: | --- |
| Huge pages for the class cache and for malloc | 0 | |
| Each process on one core; that core also kept from idling | 0 | |
| Twice the inlining in the quick compiler; a quarter of it | 0; +25% | 7 MiB a process |
| **The optimizing compiler for all,** at a hundredth of the thresholds | −25% | 38 CPU-s at an owner in its first five minutes, and 45 MiB a process. It was still compiling |
| The same only for Netty and the JDK's collections | −7% | 9 ms a second of compiling after three minutes, and 25 MiB |
| Netty's native epoll | −2% | a native library for each platform |
| [Lambdas as plain classes](alternatives/lambdas-become-classes.patch), since the quick compiler makes each by a call into the JVM | −1% in the table above, where the profile promised 4 | 230 lines that rewrite bytecode |

The optimizing compiler is the only large lever. But 135 MiB a site is worth more than the 0.007 cores that it saves, where a core comes with 4 GiB.
Recorded profiles in the class cache were not tried: they spare the profiling, and not the compiling.

## The two regressions were not the sites'
[An earlier entry](the-calm-wait-did-not-fall.md) left them open. Its command ran twice more, on a busy machine.

- **The depots' cores rose by 0.03 to 0.04.** In between, the office got the JVM of a busy node, and the benchmark counts it among the depots. Its three idle processes take 43 to 46 ms a second, and a site with traffic 21.
- **A deploy took longer to be live.** The benchmark sends 64 at once, where it sent 16. With one build, 64 gave a median of 2.3 s and all live after 7.5 s. 16 gave 1.1 and 12.1 s.

## What stands in the way
Each commit costs a site about 7 ms, in some thousand cold methods, of which most are libraries'. Half needs the optimizing compiler and also one of these, which are estimates:

| idea | gain | price |
| --- | ---: | --- |
| Rows leave only with closes | 15 to 20% | Streamed answers wait for a close that they do not need (I5) |
| One sync for a commit | 5% | [After a power cut one file is the only copy](the-mark-is-synced-beside-the-log.md) |
| Only every third seal is acknowledged | 3% | A lost seal waits for the next close |
| The lanes' rows share a write | 3% | The critical lane waits for another's thread (I6) |

Code that is compiled ahead of time would have the optimizing compiler's gain without its price. JDK 25 has none.

**Memory** did not fall. An owner's 100 to 135 private MiB are 35 to 60 of heap, with 16 alive, 24 of the class cache, 18 of malloc and 16 of code.
**An owner's full collection** takes 88 to 175 ms with 3,000 programs, every 6 to 12 minutes. That is about a partner's patience. Without class unloading it was 88 to 117 ms, in three cases, which shows little.
