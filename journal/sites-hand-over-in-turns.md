# In a wave, a large fleet's sites hand over in turns

**Problem.** Restarting 100 depots in waves under load delayed one close by 1,637 ms, against a target of 500. That was in the owners' wave, and the replicas' had 832.
The floor is the calm wait, 45 ms on that machine, since a hand-over needs under 100 ms and has 900 between two closes.

But all 100 began at one moment, anywhere from 100 to 650 ms into a second. Each is a change in the catalog, which every node hears of, and each new owner opens its flows with cold code. We reasoned that they queued, and did not profile it.

| option | verdict |
| --- | --- |
| Smaller waves from `tallymark waves` | More steps for the operator, and no help to whoever restarts by other means. Without spares, stalls would add up |
| Begin only in the first 350 ms | Over slow lines the catalog's answer would always come too late, and no hand-over would begin |
| **The node that is told to stop waits for its site's turn** | Chosen. There is a turn for each 16 sites, and five at most. Each begins 100 ms after a close. A node that nobody can replace does not wait |

The price is that a node of a large fleet may take 8 s to exit, where it took 3. Five turns keep that within the 10 s that systemd's units allow. At 600 sites a turn still has 120, which we have not tried.

## Measured
`lab/bench/waits_under_faults.py waves --seed 5 --depots 100 --rate 200 --analysts 0 --programs missing --history 25 --sample 20 --warmup 5 --seconds 135 --up=--tally-heap=2g`, on 32 quiet cores:

| | before, one earlier run | after, three runs |
| --- | ---: | --- |
| worst wait, ms | 1,637 | 130, 141, 122 |
| worst acknowledgement, ms | | 1,270, 1,017, 955 |
| punctual scans refused | | none |

All sampled answers were right. The gain includes [a better class cache](depots-have-their-own-class-cache.md) and a lower priority for compiling, which were not measured apart. We did not look into the slowest acknowledgements; their p99 was under 200 ms.
