# The first fixes of formats 11 cost no speed that we can measure

They added 13,000 lines, some of them on the path of every answer and every deploy. So before any work on speed, 005b38da9 ran in turn with 9e5374a43, on 32 quiet cores.

```sh
bench --seed 6302 --depots 16 --analysts 3000 --depots-named 600 --shards 1 --up=--tally-heap=16g --warmup 5 --seconds 20 --sample 400
```

| | 9e5374a43 | 005b38da9 |
| --- | --- | --- |
| all are live, s | 50.2, 41.1, 46.9 | 40.7, 43.7, 43.9 |
| the tally nodes' CPU-s until then | 641, 556, 592 | 556, 584, 581 |
| close to progress of `missing`, p50, ms | 11.3, 11.3, 12.2 | 12.0, 12.3, 11.6 |
| that of the narrow analysts' programs | 59, 58, 62 | 60, 58, 55 |
| calm cores at the tally nodes | 0.56, 0.58, 0.57 | 0.61, 0.56, 0.58 |
| and at the depots | 0.30, 0.28, 0.29 | 0.28, 0.28, 0.27 |

Every sampled answer was right, 134 to 381 in a run. The host was busy during the old build's first and third runs, and the new one's third. This load has no office, and changes no running program.

## Nor does the work on speed gain any at this size

The same command ran again in turn with 73abd3aab, which has all of that work.

| | 9e5374a43 | 73abd3aab |
| --- | --- | --- |
| all are live, s | 48.2, 43.7, 42.7 | 44.9, 42.9, 41.3 |
| nine in ten | 41, 35, 35 | 38, 36, 35 |
| the tally nodes' CPU-s until then | 659, 586, 576 | 618, 600, 580 |
| close to progress of `missing`, p50, ms | 11.2, 12.0, 12.4 | 12.4, 10.3, 11.1 |
| its p99, over 20 closes | 25.8, 20.7, 23.3 | 21.1, 23.7, 18.5 |
| that of the narrow analysts' programs, p50 | 57, 60, 55 | 64, 54, 54 |
| calm cores at the tally nodes | 0.58, 0.58, 0.60 | 0.61, 0.54, 0.53 |
| and at the depots | 0.28, 0.30, 0.28 | 0.28, 0.26, 0.25 |

Every sampled answer was right, 119 to 379 in a run. The new build's median is inside the old one's range, so this shows no gain, and no cost to the wait or to a calm fleet.
The load has one shard, no complete alert, no slow twin and no fault, which are what most of that work is about. Flink and the first baseline were not run again.
