# What a depot process costs

**Problem.** Below 250 ms the number that counts is cost, and most of a fleet is 1,200 nearly idle
JVMs. An earlier prototype, Vert.x and RocksDB with nothing of ours in it, took 33 MiB.

**Method.** A fleet from `up` under a wall clock (so a close each second), with `missing` running and
one fact posted at each member. PSS from `/proc/PID/smaps_rollup` and CPU from each thread's
`schedstat`, averaged over owners and over replicas. One run each, on a shared 32-core machine that
was busy with other work, so take CPU differences under 0.1 as noise. Compare rows only within a table.

## The class cache
20 depots. The first row was measured 35 s after the start, the others 20 s after.

| | owner PSS, MiB | replica | owner CPU, % of a core | replica |
| --- | --- | --- | --- | --- |
| **AOT cache** | 47.2 | 44.7 | 0.61 | 0.41 |
| the same, classes not linked ahead | 45.9 | 42.0 | 0.87 | 0.51 |
| no cache | 65.6 | 55.5 | 0.87 | 0.53 |

The cache saves 11 to 18 MiB, and halves a start (0.57 s against 1.27 s to a healthy replica, medians
of five). Making it takes about 6 s, so it is made once for each build and hard-linked into each fleet.

We guessed that the cache would be almost wholly shared. Its read-only part is, but all 20 MiB of its
writable part is dirty in every process, and is the largest item; heap is 11, malloc 6 and code 4. We
also guessed that linking ahead was to blame, by loading a tally node's classes in every depot. It
explains 1 to 3 MiB. A depot really loads 5,700 classes: 570 of Jackson's databind, 480 of Vert.x, 610
of our compiler. **Fewer classes is the way down**, starting with databind, which depots use only for
their configuration and small replies. Not tried yet.

## When to compile
8 depots, measured from 150 s to 190 s.

| `CompileThresholdScaling` | owner PSS | replica | owner CPU | replica |
| --- | --- | --- | --- | --- |
| 1 | 48.2 | 45.3 | 0.41 | 0.36 |
| **0.1** | 50.6 | 47.5 | 0.27 | 0.18 |
| 0.02 | 55.2 | 48.2 | 0.28 | 0.17 |

A depot wakes about ten times a second, so its periodic code stayed in the interpreter for minutes.
Compiling sooner raised the CPU of a start from 0.85 s to 1.11 s. Not replaying the cache's profiles
brought that back to 0.92 s. Both are now set.

## Starting many
`up` starts as many processes at once as there are cores. With the final options, confined to six
cores that other work also used: 200 depots and the proxy (404 processes) were ready in 107 s, class
cache included; idle under a manual clock they took 0.81 cores and 19.5 GiB in all; `down` took 3.6 s.
Under delay, reordering, duplication and loss the proxy passed 1,530 messages a second on 0.12 cores,
which was all that the test's client offered.

**A failure:** 600 depots on the same six cores, before the compile options. By 668 processes those
already running took 4.7 cores, starts had slowed to a crawl, and we stopped it after four minutes.
That run is what led to the second table. 1,200 processes have not been run since; going by the
figures above they need about 60 GiB.

## Why each fleet has its own copy of the program
A build overwrites jars in place, and a JVM that then loads a class reads garbage. A copy under the
build directory would be lost to `mvn clean` while `start` lines still name it. So the fleet's
directory has its own, and the `start` lines name an options file that a later `up` may rewrite.

## Since then
The threshold is now 0.02, and the heap is swept: see [where a close spends its time](where-a-close-spends-its-time.md).
