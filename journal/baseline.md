# The baseline

Commit `9c08591acb49ec83776b0223afac02cfaaabe139`, tagged `baseline`: the first one at which the
whole cluster ran and `bin/test` passed, before any work on its speed. Later versions are measured
against it, so the options of `bin/tallymark bench` stay as they are there.

## 600 depots on separate machines
24 virtual machines of 4 cores for the 1,200 depot processes, two of 8 cores for the twins of one
shard, and one of 8 cores for the benchmark. Their network is tunnelled (2 ms there and back at
least), and their processors differ. The eleven Northgate programs, one close a second, one run.

```
bin/tallymark bench --cluster cluster.json --seed 101 --depots 600 --seconds 40
```

| | count | p50 ms | p99 ms | max ms |
| --- | ---: | ---: | ---: | ---: |
| wait of `missing` | 3,935 | 108.7 | 323.8 | 323.8 |
| wait, need of one depot | 7,835 | 42.4 | 166.3 | 258.8 |
| wait, need of a group | 638 | 60.4 | 242.9 | 308.7 |
| wait, need of the fleet | 8,340 | 109.3 | 323.8 | 324.1 |
| fact to answer, monotone | 160,926 | 10.1 | 81.8 | 216.1 |
| close acknowledged | 24,000 | 37.7 | 105.9 | 267.3 |
| facts acknowledged | 11,402 | 6.5 | 61.0 | 207.5 |

758,896 facts were acknowledged and 1,335 refused as late. All 269,296 answers were right.

| | cores | PSS | messages/s | seals/s | bytes/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| depots | 5.73 (median 0.45% each) | median 59.9 MiB | 3,705 | 1,229 | 3,806,143 leaving sites |
| tally nodes | 0.48 | 488 MiB each | 1,396 | 4 | 469,360 |

So the baseline misses both targets for the wait and the ack (250 ms and 50 ms at p99).

## How the benchmark was shaped
- **Event time runs 3,600 times faster than the clock**, so that the 24 hours of `missing` take 24 s.
  The rate of facts is the real one, but the state is that of 24 s of traffic and not of a day. What
  a full window costs is not in these figures.
- **A wait starts when the close was due**, by a timetable that nothing can move, and the close that
  an answer needs is worked out by the SQL oracle, not taken from the answer's label. The label is
  checked against it.
- **Every depot closes at the same instant.** With 50 processes on a machine that is the worst case
  for the machine, and it is part of every wait here.
- A fleet-wide answer comes once a second, all of a second's answers together. So 40 s hold 40
  independent waits, and the p99 is in effect the worst second.
