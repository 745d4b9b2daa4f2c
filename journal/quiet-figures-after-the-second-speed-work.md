# Quiet figures after the second speed work: the waits did not fall, and the peak costs a sixth less

"After" is 1a7a4a62e. The commits ran in turn on 32 quiet cores, three times each. **Four independent fleets shared each run,** each pinned by `taskset` to cores of its own, so they shared caches and a disk. Every run is listed, in its order. Waits are in ms.

| measure | target | after | |
| --- | --- | --- | --- |
| p99 of real alerts, calm, with no slow machine | 60 | 68 to 151, median 80 | **missed** |
| an owner is paused or killed just before a close | calm + 250 | calm + 273 to 312 | **missed** |
| a tally node is | calm + 250 | calm + 22 at most | met |
| a slow machine, with `--speed 60` | as calm within 5 s | median 262 to 304 | **missed** |
| evaluating cores at the peak | below Flink's | 0.44 | Flink's side did not run |
| twice the shards on twice the cores | 1.7 times as fast | | not measured |

## Real alerts when calm

```sh
taskset -c 0-7 bin/tallymark bench --seed 11 --programs missing --real --pauses none --slow-machines 0 --thin-sites N \
  --depots 6 --analysts 200 --depots-named 600 --speed 600 --rate 2000 --history 25 --sample 10 --warmup 8 --seconds 30
```

All six runs are of the later commit, with N = 50 (one thin line) and N = 0 in turn. They have 20 to 31 alerts a close on average, and 30 closes, so the p99 is about the worst close.
With `--speed` the benchmark sends the closes. The rate is 18 times the share of six depots.

| | one thin line | none |
| --- | --- | --- |
| alerts | 766, 936, 707 | 688, 597, 727 |
| their p50 | 56.6, 58.2, 76.2 | 67.1, 84.2, 66.8 |
| their p99 | 68.4, 76.8, 115.1 | 75.5, 151.2, 83.7 |
| close to progress of `missing`, p50 | 54.7, 55.9, 72.1 | 60.1, 67.8, 61.7 |
| the slowest depot's close is acknowledged, p50 | 7.2, 8.0, 15.8 | 10.4, 14.7, 9.0 |
| its worst | 26.4, 31.8, 46.9 | 13.0, 37.8, 17.7 |
| programs about a few depots, p99 | 83.4, 82.2, 128.3 | 83.1, 140.2, 89.7 |
| all live, s | 39.2, 45.9, 36.5 | 14.1, 10.2, 17.0 |
| answers checked | 358, 430, 349 | 277, 223, 279 |
| CPU-s for which the whole machine waited for its host | 0.3, 0.2, **257** | 5, 20, **321** |

The last run of each column was not quiet. The runs with no thin line began to measure about 25 s sooner, on younger processes and beside other phases of their neighbours. That may be why they are slower, and was not tested.
No run reported a wrong answer or a program that was behind, and no punctual scan was refused. Our filter cut off the last words of the verdict, so a verdict of "incomplete" would not have shown.

**A first try failed in all six runs,** three of 71bfe320d and three of the later commit, so these figures have no "before". It had the slow machine and the thin line, `--warmup 10 --seconds 35`, no `--sample`, and ten cores.
All programs were live after 41.2, 35.8 and 35.7 s before, and 41.9, 38.0 and 36.6 s after. Our own limit of 108 s then ended each run before its check.

## A pause or a kill at five times the rate

```sh
taskset -c 10-17 lab/bench/waits_under_faults.py pause-owner@950,kill-owner@950 --seed 11 --programs missing --office \
  --line-delay 20-40 --depots 4 --analysts 200 --depots-named 600 --history 0 --peak 5 --warmup 6 --seconds 38
```

A second fleet, on cores 18 to 25, had `pause-tally@950,kill-tally@950`. Each fault comes 50 ms before a close. These runs time the progress in real time, with no alerts and no TLS. All 12 checked their answers, 1,341 to 1,504 each, and found them right.

| | 71bfe320d | after |
| --- | --- | --- |
| calm, median | 52, 50, 51 | 49, 49, 48 |
| calm, worst of 12 closes | 56, 63, 67 | 58, 64, 52 |
| the hub's owner is paused, worst | 335, 315, 343 | **345, 358, 360** |
| it is killed | 342, 342, 361 | **361, 333, 321** |
| the second fleet: calm, median | 54, 48, 53 | 48, 50, 48 |
| calm, worst | 60, 56, 60 | 55, 54, 55 |
| a tally node is paused, worst | 56, 60, 54 | 54, 65, 54 |
| one is killed | 63, 58, 58 | 65, 72, 65 |
| worst of that fleet's whole run, by the benchmark's own subscriber | 73, 67, 57 | 63, 72, 66 |

A lost owner delays one close. The measured commit skipped the grace of 40 ms after a failover, which gained nothing here. 229d44e46 has since brought the grace back, and was not timed.

## With `--speed 60`, a slow machine delays closes to the end

```sh
taskset -c 26-31 bin/tallymark bench --seed 11 --programs missing --real --pauses none --depots 6 --speed 60 --warmup 10 --seconds 25
```

The syncs of d002-a take 50 to 200 ms more. Each run checked 9 answers, and found them right.

| | 71bfe320d | after |
| --- | --- | --- |
| close to progress, p50 | 281, 286, 288 | 293, 262, 304 |
| its worst | 388, 405, 399 | 387, 405, 396 |
| the slowest depot's close is acknowledged, p50 | 253, 255, 255 | 262, 231, 275 |

So what one run on a busy machine suggested is real, and older than this work. The waits are those of a slow machine that is still in its pair, where [a swap gave 45 to 52 ms](the-two-quickest-machines-are-the-pair.md).
We did not see the pair itself: our filter kept no line of `status`. **The cause is not known.** The runs in which the swap worked had real time and more facts at a site, and this one has one seed. The next run should drop `--speed` alone, and read `/v1/fleet`.
That run showed that the pair does change: [the benchmark's own closes waited for the slow machine's audit log](the-benchmark-calls-a-site-as-its-clients-do.md).

## `missing` at the peak

```sh
taskset -c 8-17 bin/versus-flink --only peak --depots 4 --seconds 26 --seed 41 --rounds 1 --sides tallymark --reports DIR
```

The side `tallymark_idle` ran at the same time, on cores 28 to 31. There are 6 million facts in the window, and 51,500 a second. Each run checked 6,879 to 7,650 answers, and found them right. These shared the machine with the runs of the first section, so each last one was not quiet.

| | eae64049a | after |
| --- | --- | --- |
| alert, p50 | 43, 44, 43 | 33, 33, 34 |
| p99 | 73, 92, 83 | 57, 78, 100 |
| cores at the tally nodes | 0.48, 0.46, 0.44 | 0.39, 0.39, 0.42 |
| at the depots | 0.42, 0.35, 0.37 | 0.37, 0.36, 0.42 |
| at the depots with no program | 0.35, 0.29, 0.32 | 0.32, 0.31, 0.40 |
| evaluating: the tally nodes, and that difference | 0.55, 0.52, 0.49 | 0.44, 0.44, 0.44 |

**Flink's side failed in all six runs:** `--sides flink` printed the usage. We take it that the word was read as the subcommand of that name, and did not try `--sides=FLINK`.
[Earlier runs](flink-and-the-baseline-still-take-less-cpu.md), with eight depots and no neighbours, gave Flink 0.36 cores and a median of 19 ms. By those, both targets are still missed.
