# Where a close spends its time

**Problem.** The wait of `missing` was nearly all the slowest depot's close: with 150 depots on a
quiet 32-core machine a close was acked after 30 ms, and 70 at p99, for two syncs of under 1 ms.

## Timestamps
We stamped each step with the wall clock and the thread's CPU time (40 depots, 800 closes, a busy
machine). The medians of CPU, in ms:

| read the request | count | append | send | sync, each member | reply | stateful parts | seal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.56 | 0.16 | 0.16 | 0.12 | 0.12 | 0.37 | 0.14 | 0.17 |

No step is slow. Our guesses were RocksDB's iterators, the syncs, and seals that wait for stateful
parts, and all were wrong: those parts already work in slices, and the seal goes without them. What
is slow is waiting for a core, because **every depot does the same thing at the same instant**. So we
measured what all of a pair's threads use from 30 ms before each close to 70 ms after it (`schedstat`;
6 depots, 11 programs, 50 closes). Other work on the machine disturbs that far less than a latency.

1. **More than half was the compiler.** Code that runs once a second becomes hot during a close,
   in every JVM at once, and that went on for more than 50 closes.
2. **The worst close was our own measuring.** The benchmark asked every node for its CPU and memory
   just as the first measured close was due. That close cost 39 ms a pair, and its neighbours 12.
3. **Checkpoints** came 30 s after a program was added, so in the same second everywhere, and
   sometimes inside a close. They now let a close pass by 300 ms.
4. **Full collections** of about 30 ms were set off by the growth of the code. `SweeperThreshold` ends that.

## When to compile
One run each. CPU is for a pair, over the last 28 closes. Memory is an owner's private pages.

| `CompileThresholdScaling` | ms a close, median | worst | MiB | compiler's CPU in all, s |
| --- | --- | --- | --- | --- |
| 1 | 10.9 | 24.0 | 51.1 | 0.9 |
| 0.1, as it was | 8.1 | 38.6 | 62.6 | 1.8 |
| 0.02 | 3.6 | 12.5 | 64.9 | 2.3 |
| 0.02, hardly any inlining | 4.4 | 25.6 | 64.1 | 1.7 |
| *and with 2 and 4 mended, the heap swept, and our compiler's code left to the interpreter for longer:* | | | | |
| **0.02** | 3.8 | 8.0 | 57.9 | 2.4 |
| 0.01 | 3.4 | 5.2 | 60.6 | 2.9 |
| 0.02, compiling in the foreground | 3.5 | 5.0 | 63.9 | 3.6 |
| 0.05, nothing dropped from the queue | 3.4 | 4.9 | 60.1 | 34.5 |

In the foreground a depot settled in 5 closes instead of 25, which showed that the JVM drops methods
that have waited in its queue. Forbidding that (`alternatives/never-drop-a-compilation.patch`) was a
disaster, probably because it scans the whole queue for each method. We chose 0.02 for its memory. A
lower priority for the compiler was not tried: Linux shares the cores by session first, and each node
has its own.

## The heap only grew
The collector's log showed something else. Java 25's serial collector grows its old generation, and
does not collect it until the heap's limit, which is 2 GiB for the sake of large bodies. A hub's heap
reached 843 MiB with 39 alive, and we reason that any depot's would in time. `HeapSweeper` collects when the heap has grown
by 2 MiB, half-way between two closes. That takes about 25 ms.

After 7.5 minutes at its share of the load (`bench --depots 12 --rate 250 --seconds 420`, one run
each) a depot process had 57.6 MiB PSS at the median and 63.2 at most, against 61.5 and 68.0 before, and
took 0.3% of a core either way. Hours have not been run. RocksDB's cache may yet add up to 8 MiB.

## The result
`bench --depots 100 --warmup 30 --seconds 14 --speed 7200 --seed 7` (11,112 facts/s, 11 programs,
every answer right) on a quiet 32-core machine, three runs of each in turn. Before is b1d87c6. After is
1dd7e32, which also has [the hub's changes](a-hub-without-a-flag.md) and some to recursion. With 14
closes, the wait's p99 is the worst close. Part of the gain is 2, which is the benchmark's and not the system's.

| | before | after |
| --- | --- | --- |
| `missing`, p50, ms | 52, 53, 49 | 49, 47, 48 |
| `missing`, p99 | 89, 98, 108 | 74, 60, 63 |
| close acked, p99 | 33, 36, 36 | 24, 22, 27 |
| close acked, worst | 72, 77, 73 | 32, 25, 28 |
| ack, p99 | 30, 22, 22 | 17, 17, 20 |
| PSS, median, MiB | 61, 61, 61 | 56, 57, 57 |
| PSS, largest | 71, 71, 71 | 72, 73, 73 |
| CPU of the whole run with its start, s | 826, 714, 747 | 944, 911, 883 |

The last row is the price: compiling early costs about 0.8 s of CPU more for each process, once.

## What is left
A settled pair needs about 3 ms of CPU around a close. Its profile is flat (no Java method has 1%), as
one expects of code that starts with cold caches each second. On a depot's own machine that is
nothing. With 600 depots on 32 cores it is a queue of about 55 ms, which no tuning of ours removes. And
for its first 25 closes a process is still several times dearer.
