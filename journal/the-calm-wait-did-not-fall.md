# The calm wait did not fall, and a storm of alerts is 3.5 times quicker

The two commits ran in turn on 32 quiet cores: 7f6885be7, before the first speed work of formats 10, and 51a45fc0b, after it. Every run is listed. All 11 finished benchmarks checked their answers, 40 to 401 each, and found them right.

```sh
bin/tallymark bench --seed 11 --depots 6 --rate R --history H --programs missing --analysts 200 \
  --line-delay 20-40 --office --spares 1 --tls --warmup 10 --seconds 25
lab/bench/alert_storm.py 200000 25
```

A run has 25 closes, so its p99 is its worst. **These runs had at most one alert,** so they time the progress, and say little of disclosure.

| ms | before | after |
| --- | --- | --- |
| R = 20, H = 25: close to progress of `missing`, median | 47.6, 46.8, 47.5 | 48.9, 48.7, 48.5 |
| its p99 | 51.1, 122.9, 116.1 | 51.2, 66.2, 71.3 |
| the one alert | none, 122.0, 115.5 | none, 60.6, 62.1 |
| programs about a few depots, p99 | 68.8, 63.5, 67.0 | 66.9, 69.1, 71.3 |
| cores at the depots | 0.13, 0.13, 0.13 | **0.16, 0.17, 0.17** |
| at the tally nodes | 0.21, 0.22, 0.24 | 0.20, 0.21, 0.21 |
| R = 40, H = 0: median | 48.5, 48.3 | 50.2, 49.6, 49.2 |
| p99 | 54.9, 60.8 | 63.3, 60.3, 54.9 |
| cores at the depots | 0.19, 0.17 | **0.21, 0.22, 0.21** |
| at the tally nodes | 0.49, 0.45 | 0.36, 0.35, 0.31 |
| from a deploy to live, median, s | 0.51 to 0.58 | **1.38 to 1.49** |
| the storm, s | 17.7, 17.8 | 5.3, 4.8, 5.0 |

Two runs of the earlier commit met our own timeouts, and are left out: one with R = 40 and H = 25, and the first storm. The run after the first of them began beside a leftover process.

The lone alert halved, which fits [the office's disclosure](the-offices-pair-discloses.md). The depots' CPU rose by a fifth, and we have not found why.
A deploy takes longer to be live, perhaps because the benchmark now sends 64 at once. That was not tested.
