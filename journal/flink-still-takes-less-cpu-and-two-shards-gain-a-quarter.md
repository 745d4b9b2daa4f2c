# Flink still takes less CPU, and twice the shards backfill only 1.3 times as fast

Commit 2a58139b0 ran on 32 quiet AMD EPYC cores. The sides ran in turn, three times each, and every run is listed in its order. Every checked answer was right. No run was profiled.

| measure | target | median | |
| --- | --- | --- | --- |
| cores that evaluate `missing` | below Flink's 0.33 | 0.37 | **missed** |
| its median wait, ms | Flink's 16 | 29 | **missed** |
| cores with 100 more programs | below Flink's 0.95 | 1.31 | **missed** |
| the alert's p99 then, ms | a quarter of Flink's 331 | 66 | met by the medians, but **missed in two pairs of three** |
| twice the shards on twice the cores | 1.7 times as fast | 1.28 | **missed** |

## Against Flink

```sh
V="bin/versus-flink --depots 8 --seconds 30 --rounds 1 --seed 41 --reports DIR"    # then seeds 42 and 43
$V --only peak,crowd_peak --sides=FLINK
$V --only peak --sides=TALLYMARK,TALLYMARK_IDLE
$V --only crowd_peak --sides=TALLYMARK
```

`--sides=FLINK` works, where `--sides flink` had printed the usage. The run with no program is the same in both scenarios, so it ran once for each seed. A round takes 7.5 minutes.
There are 11.9, 13.1 and 12.5 million facts in the window, and 52,000, 57,000 and 54,000 a second. [The set-up](against-flink.md) is as before, so a p99 is about the worst of 30 closes.

| each run | `missing`: Tallymark | Flink | 100 more programs: Tallymark | Flink |
| --- | --- | --- | --- | --- |
| alert p50, ms | 29.3, 32.2, 28.4 | 15.1, 16.6, 15.6 | 34.7, 29.0, 29.9 | 17.5, 19.4, 20.2 |
| alert p99 | 55.0, 55.1, 45.4 | 26.9, 35.1, 45.6 | 84.4, 62.5, 65.7 | 330.8, 348.7, 167.6 |
| the 100 programs' progress, p99 | | | 130, 91, 93 | 322, 337, 151 |
| cores at tally nodes or Flink | 0.342, 0.363, 0.337 | 0.296, 0.330, 0.328 | 0.954, 0.877, 0.881 | 0.911, 1.007, 0.945 |
| at depots or Kafka | 0.385, 0.449, 0.373 | 0.232, 0.280, 0.272 | 0.843, 0.755, 0.761 | 0.278, 0.287, 0.298 |
| at the depots with no program | 0.398, 0.351, 0.336 | | the same | |
| **evaluating:** the tally nodes, and the depots' difference | 0.33, 0.46, 0.37 | 0.30, 0.33, 0.33 | 1.40, 1.28, 1.31 | 0.91, 1.01, 0.95 |
| one checkpoint, CPU-s | in the above | 3.2, 3.0, 3.3 | in the above | 23.8, 17.2, 15.9 |
| evaluating live heap, MiB | 91, 100, 96 | 409, 443, 421 | 319, 293, 311 | 1,559, 1,451, 1,410 |
| evaluating memory (PSS), at the end | 1,972, 1,897, 1,427 | 4,688, 4,838, 4,804 | 3,168, 3,195, 3,380 | 8,602, 8,971, 8,445 |
| evaluating disk | 405, 483, 475 | 65, 72, 68 | 1,429, 1,534, 1,433 | 227, 204, 205 |
| answers checked | 5,139, 3,721, 742 | 4,564, 3,215, 729 | 31,108, 8,506, 2,957 | 24,381, 6,568, 2,548 |

In a round, the machine waited for its host for 66, 41 and 10 CPU-s on our side, and 2, 42 and 26 on Flink's.

- The depots' difference for `missing` is -0.01, 0.10 and 0.04 cores, so it is as uncertain as the gap to Flink. But the tally nodes alone took more than Flink in each pair.
- With 100 programs both twins together take about what Flink does. The gap is the 0.4 cores at the depots.
- [Commit 09294cf2](flink-and-the-baseline-still-take-less-cpu.md) took 1.5 and 1.6 times Flink's cores, and this one 1.1 and 1.4. Flink's own figures are a tenth lower than they were then, so compare the ratios.
- Flink took no checkpoint while it was measured, and our twins kept saving. One each minute would bring its medians to 0.38 and 1.23 cores.

## Twice the shards

Each tally node has four cores of its own, and its JVM sees only those. The depots and the benchmark share 16 others.

```sh
S=1; B="--seed 7 --depots 12"                                                      # and S=2
bin/tallymark bench $B --write-statics static
taskset -c 0-3 bin/tallymark up --dir fleet --schema static/schema.dl --static static --depots 12 \
  --tallies $((2*S)) --shards $S --allowance 3650d --tally-heap 12g --no-start
for i in $(seq 0 $((2*S-1))); do taskset -c $((4*i))-$((4*i+3)) sh fleet/run/t$i.sh >t$i.log 2>&1 & done
sleep 3; taskset -c 16-31 bin/tallymark up --dir fleet
BROAD=$(awk '/^== /{print $2}' lab/bench/src/main/resources/dev/tallymark/bench/programs/*-fleet.shapes | paste -sd,)
taskset -c 16-31 bin/tallymark bench $B --cluster fleet/cluster.json --from $(date -u -d '-50 hours' +%FT%TZ) \
  --programs missing --analysts 300 --shapes $BROAD --depots-named 600 --replace 0 --sample 400 \
  --warmup 2 --seconds 3 --patience 150
```

That is 39.9 million facts, and 300 broad programs beside `missing`. Times count from the first deploy, in new processes.

| each run | 1 shard on 8 cores | 2 shards on 16 | ratio |
| --- | --- | --- | --- |
| all are deployed, s | 6.3, 5.5, 5.7 | 5.5, 4.6, 5.7 | |
| half are live | 26, 21, 22 | 18, 18, 19 | |
| nine in ten | 29, 24, 25 | 21, 20, 22 | |
| all, with `skipped_step` last each time | 37.8, 31.4, 33.6 | 26.3, 24.7, 27.3 | **1.44, 1.27, 1.23** |
| CPU-s of the tally nodes until then | 268, 223, 240 | 356, 324, 377 | |
| of the depots | 191, 161, 165 | 182, 164, 189 | |
| answers checked | 13, 11, 12 | 11, 9, 10 | |

The check is thin, since it covers one journey in 400 and only the few seconds of answers.

**What stands in the way.** The tally nodes' cores were 82% to 89% busy on both sides, so they did not mainly wait for the depots. But two shards took 1.3 to 1.6 times the CPU for the same facts.
By the medians a node took 120 CPU-s for all the facts and 89 for half, which would be 58 that do not depend on the facts, and 62 that do.
Our guess is that the 58 are the JVM's compiler and the planning of programs, which every node repeats. Then a longer history or warm nodes would scale better, but neither was run. Rows that pass between shards may be part of it too.
