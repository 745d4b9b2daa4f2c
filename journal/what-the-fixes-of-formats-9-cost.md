# What the fixes of formats 9 cost

We timed ef2f88da and ae3fcb08a in turn, on 32 otherwise idle cores of an AMD EPYC, so this includes [the fixes of formats 8](what-the-fixes-of-formats-8-cost.md):

```sh
bin/tallymark bench --seed 1 --depots 6 --analysts 60 --warmup 10 --seconds 20
```

Each ran three times. Every answer that was checked was right.

| | ef2f88da | ae3fcb08a |
| --- | ---: | ---: |
| CPU of the whole run, s | 792 to 872 | 783 to 872 |
| until all programs are live, s | 19.7 to 22.5 | 18.2 to 19.9 |
| the depots' CPU until then, s | 75 to 78 | 70 to 78 |
| the tally nodes', s | 237 to 254 | 214 to 233 |
| close to progress of `missing`, median, ms | 9.2 to 11.6 | 8.4 to 13.4 |
| the tally nodes' messages a second | 103 to 108 | 127 to 131 |

Only the messages lie outside the noise. This is a small fleet. It does not measure spilled state, changes to programs or Kafka, nor 600 depots.
