# A member is also missed between two closes

**Problem.** With one process paused for 2 s each minute, the p99 wait should stay within 1.5 times the calm one. A failover takes some 200 ms, so it must delay under one close in a hundred: 0.6 for each pause.
A paused tally node or spare delayed none. But a quiet site's next word was due with its next close, so every paused member delayed that one. Members are two thirds of the processes, which gives 0.67.

| option | closes for each pause | price |
| --- | ---: | --- |
| Heartbeats each 40 ms | about 0.15 | [three times the idle CPU](members-are-replaced-on-evidence.md) |
| Only the spare expects the owner's beat, moved to mid-second | 0.5 | none |
| **That, and the owner expects one word of the replica's then** | 0.33 | a ninth message each second |

The middle column is arithmetic. A site's nodes now tick at mid-second, which also takes the spare's copying out of the close. The protocol is unchanged, since it never relied on time.

## Measured
On quiet cores, `lab/bench/waits_under_faults.py` paused one process at a time, at random moments. The second column had only the spare's half of the change.

| paused | before: pauses that delayed a close, and by how much | after |
| --- | --- | --- |
| a tally node or a spare | 0 of 12 | 0 of 8 |
| the owner | 6 of 6; 210 to 277 ms | 0 of 4, where chance would give 2 |
| the replica | 6 of 6; 183 to 202 ms | 3 of 4; 179 to 207 ms |

With the whole change, two fleets of six sites ran side by side for ten minutes, once, on a busy machine: `bench --seed 7 --depots 6 --rate 20 --tallies 3 --up=--spares=1 --attach 2 --analysts 0 --programs missing --history 25 --seconds 600`.

| close to progress, ms | p50 | p99 | worst |
| --- | ---: | ---: | ---: |
| calm | 23 | 64 | 99 |
| `--pauses one` | 23 | 72 | 389 |

The margin is thin. After five minutes of that run, the p99 stood at 212 ms.

**The hub with 3,000 programs** and 1,100 facts a second, on the same busy machine, with each fault 50 ms before a close: `missing` waited 282 ms when its owner was paused, 216 when it was killed, and 33 after a SIGTERM.
A site with three million facts did worse in a busier minute: 397 ms for a paused owner, and 474 for an acknowledgement after an emptied disk. A member's patience grows with the delays that it sees.

**Needless failovers.** Six sites had none in ten minutes on cores that were 98% busy, and one just before, while they started and loaded their history. An idle site of three took 11.8 ms of CPU a second.
In that run every close came within 101 ms, but some uploads were acknowledged up to 4.9 s after they were due, and 193 scans were refused as late. We suspect stalls of the benchmark, whose heap we had cut to 2 GiB, but did not establish that.
