# Flink and the baseline still take less CPU to evaluate

**The targets were half of Flink's evaluating CPU, with both twins counted, and half of its p99.** The first is missed by a factor of three. The second is missed for `missing` alone, and met in two of three runs with 100 programs.
Commit 09294cf2 ran in turn with each rival, three times, with seeds 41 to 43, on 32 quiet AMD EPYC cores. Every checked answer was right on all sides.

## Against Flink

`bin/versus-flink --only peak,crowd_peak --depots 8 --seconds 30` has 12 to 13 million facts in the window, and 52,000 to 57,000 a second. [The set-up](against-flink.md) is as before.
That is an eighth of the earlier comparison's window. The warm-up is 15 s, so both sides may still be compiling, and a p99 is the worst of 30 closes.

| each run | `missing`: Tallymark | Flink | 100 more programs: Tallymark | Flink |
| --- | --- | --- | --- | --- |
| alert p50, ms | 40, 38, 38 | 19, 29, 17 | 39, 42, 40 | 20, 22, 20 |
| alert p99 | 82, 61, 61 | 31, 70, 29 | 61, 71, 81 | 430, 233, 148 |
| the 100 programs' progress, p99 | | | 148, 93, 112 | 408, 222, 135 |
| cores at tally nodes or Flink | 0.43, 0.45, 0.44 | 0.36, 0.38, 0.35 | 1.01, 1.17, 1.25 | 0.92, 1.09, 1.05 |
| cores at depots or Kafka | 0.41, 0.45, 0.41 | 0.32, 0.36, 0.30 | 0.76, 0.86, 0.80 | 0.28, 0.30, 0.29 |
| one checkpoint, CPU-s | in the above | 3.4, 4.0, 3.1 | in the above | 18.9, 16.7, 16.1 |
| evaluating live heap, MiB | 106, 100, 111 | 409, 443, 421 | 292, 366, 301 | 1,561, 1,455, 1,410 |
| evaluating memory (PSS) | 2,740, 3,060, 2,933 | 4,338, 4,467, 4,442 | 5,460, 6,189, 4,465 | 8,228, 8,750, 8,225 |
| evaluating disk | 385, 402, 405 | 65, 72, 68 | 1,297, 1,461, 1,330 | 227, 204, 205 |
| ingest memory | 1,859, 1,737, 1,863 | 1,357, 1,437, 1,302 | 1,946, 2,254, 2,157 | 1,275, 1,355, 1,261 |
| ingest disk | 802, 797, 874 | 627, 689, 655 | 901, 924, 935 | 627, 689, 655 |

With no program, our depots took 0.31 cores and the tally nodes 0.07, in one run. What the depots take beyond that counts as evaluation.

**Where the CPU goes.** These runs were not profiled, so this is only the split by process.

- For `missing`, we take 0.54 cores against 0.36. Each twin takes 0.22, or 4 µs a fact, and the depots 0.10. One twin is cheaper than Flink, but we run two.
- With 100 programs, we take 1.72 against 1.05. Each twin takes 0.59, and the depots 0.49.
- Flink took no checkpoint while it was measured, and our twins kept saving. One each minute would bring it to 0.42 and 1.33 cores, which is still less.

## Against the baseline

`bin/tallymark bench --depots 20 --speed 7200 --rate 22224 --warmup 15 --seconds 20`, now with `--analysts 0`, runs the eleven example programs. [The baseline](baseline.md) cannot load a history, so the windows are nearly empty.
We did not search for the largest size that it finishes. Each commit ran its own examples, and today's blind the parcels and give an eighth more answers.

| each run | 9c08591a | 09294cf2 |
| --- | --- | --- |
| alert p50, ms | 64, 72, 61 | 43, 40, 37 |
| alert p99 | 345, 128, 214 | 68, 51, 64 |
| acknowledgement p99 | 47, 54, 45 | 21, 16, 14 |
| cores at the depots | 1.11, 1.06, 1.16 | 0.86, 0.79, 0.81 |
| MB a second leaving the sites | 6.8, 7.2, 6.8 | 1.9, 2.0, 1.8 |
| the depots' memory, MiB | 2,698, 2,728, 2,712 | **2,773, 2,783, 2,755** |
| cores at the tally nodes | 0.89, 0.89, 0.91 | **1.57, 1.46, 1.44** |
| their memory, MiB | 685, 702, 694 | **1,394, 1,431, 1,330** |

**The tally nodes got worse:** 1.6 times the CPU, and twice the memory. In all, the fleet takes an eighth more CPU.
Our guess is that a store of files and its indexes cost more than they save when eleven programs share almost no state.

## Once more, after the speed work of formats 10

Commit e7dbdfede ran the same command once, with seed 41, **on 32 cores with a load of 125.** So the waits say little, and the cores compare only with each other.

| | `missing`: Tallymark | Flink | 100 more programs: Tallymark |
| --- | ---: | ---: | ---: |
| cores at tally nodes or Flink | 0.37 | 0.39 | 0.97 |
| at the depots, beyond the 0.48 that they take with no program | 0.04 | | 0.45 |
| alert p50 and p99, ms | 56, 156 | 75, 307 | 61, 508 |

The answers of the first two columns were checked and right. Our own timeout ended the last run before its check, and before Flink's turn.
So `missing` costs about what it does on Flink, and half of that is still missed. In a profile, a quarter of a tally node was the compiler, and over a third of the twin the search for keys.
With 100 programs, the depots' normal feeds alone took 0.31 cores.
