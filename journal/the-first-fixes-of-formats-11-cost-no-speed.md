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
