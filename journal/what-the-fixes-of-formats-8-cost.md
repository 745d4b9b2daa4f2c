# What the fixes of formats 8 cost

We timed ef2f88da and 78bc854e2 in turn, on 32 otherwise idle cores of an AMD EPYC:

```sh
bin/tallymark bench --seed 1 --depots 6 --analysts 60 --warmup 10 --seconds 20
```

Each ran three times. The first run of ef2f88da passed our limit of 150 s, so it has two. Every answer that was checked was right.

| | ef2f88da | 78bc854e2 |
| --- | ---: | ---: |
| CPU of the whole run, s | 833 to 845 | 846 to 867 |
| until all programs are live, s | 19.8 to 21.0 | 19.9 to 21.2 |
| the depots' CPU until then, s | 76 to 77 | 80 to 82 |
| the tally nodes', s | 237 to 245 | 231 to 245 |
| close to progress of `missing`, median, ms | 10.0 to 10.7 | 10.6 to 11.0 |
| the tally nodes' messages a second | 101 to 105 | 125 to 132 |

This is the sum of all the fixes, on a small fleet. It does not measure spilled state, failovers, changes to programs or Kafka, nor 600 depots.
