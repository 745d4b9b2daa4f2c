# `eval` closes its own streams

**Problem.** `eval` is given files in any order, and one close at the end. Taken literally, all 20 million scans
would be held before the first could be forgotten.

**Options** (reasoned; only the last was built).

1. Load everything, then close. Simple, with memory in proportion to the input.
2. A batch evaluator that sorts. Probably the fastest, but then `eval` would no longer test the fleet's engine.
3. Read the clocks first, keep the earliest of what is still to come for each block of 4,096 lines, and close
   just below it after each block.

**Chosen: 3.** The first pass takes about 3% of the time for `missing`. A file in any other order is merely closed late.
If a file changes between the passes, the second notices.

**Beside Soufflé** (`bench/eval/run PATH-TO-SOUFFLE`): its interpreter with `-j1` and 64-bit words, on 20 million
generated scans and their 5.5 million dispatches, which span six days and are up to six hours out of order. Three
alternating runs, in seconds, with CPU time in brackets. The answers were equal. The machine's 32 cores were shared and
busy, at a load of 43 when this began. Our CPU time includes the JVM's compiler threads.

| program | Soufflé | `eval` |
| --- | --- | --- |
| `missing` | 64.5 (64.4), 63.5 (63.5), 63.7 (63.6) | 26.1 (30.7), 29.6 (34.9), 26.2 (31.3) |
| `reached` | 21.3 (21.3), 19.6 (19.3), 21.5 (21.3) | 7.5 (10.0), 8.9 (11.6), 10.1 (12.8) |
| `late_per_route` | 62.1 (61.3), 60.3 (60.1), 65.5 (65.2) | 9.1 (12.3), 9.5 (13.7), 11.1 (13.8) |

Every pair is at least twice as fast by the clock, but `reached` only just, and by CPU time it is not. An earlier series, in
which the load reached 140, had pairs for `reached` as poor as 23.8 s against 16.0 s.

Those runs gave the JVM's compiler other cores, so they were not "one thread each". The collector is serial; it is the
compiler that runs beside us. The same command **confined to one core** (`taskset -c 29 bench/eval/run ...`, at a load
of 27 rising to 65, so that others sometimes took a share of that core):

| program | Soufflé | `eval` | ratio of the medians, by the clock (by CPU) |
| --- | --- | --- | --- |
| `missing` | 68.9 (68.8), 69.0 (66.7), 74.2 (71.2) | 32.8 (32.7), 31.4 (30.4), 32.7 (32.7) | 2.1 (2.1) |
| `reached` | 19.4 (19.4), 19.3 (19.0), 19.8 (19.3) | 9.0 (9.0), 11.4 (9.4), 10.7 (9.8) | 1.8 (2.1) |
| `late_per_route` | 56.3 (56.1), 64.9 (61.3), 63.3 (53.7) | 12.6 (12.5), 10.9 (10.2), 11.5 (10.7) | 5.5 (5.2) |

So on one core `missing` is twice as fast with little to spare, and `reached` is on the line: its pairs run from 1.97 to 2.16
by CPU, and two of three missed by the clock. A profile of `reached` has 31% of its samples in one probe of the hash table
(`Slots.scan`), and 0.8 s in collections. Huge pages did not help: 9.5 to 10.8 s with them, 9.4 to 9.9 s without.

Single runs of `missing`, side by side, to see whether the input flatters us: with shuffled lines 143.8 s against 33.9 s;
with ids that need the dictionary 83.5 s against 44.1 s (CPU 68.7 against 36.7), which is just short of twice.

**Single calls**, for `missing` in a fleet of 600 depots (`dev.tallymark.bench.eval.EngineCosts`, CPU time, one run):
creating the depot's stage 12 µs; a scan 0.25 µs at the depot and 1.0 µs at the tally node; a cut that decides nothing 6.8 µs;
`holdups` 55 µs; saving 88 MiB of state 0.15 s, and restoring it 0.46 s.
