# Subscribers stay on the first thread, and share their text outside the heap

**Problem.** 200,000 alerts should reach 100 subscribers in 3 s, and a storm in a lower lane should not delay the critical alert. The plan was a thread for each lane's log and subscribers.

```sh
lab/bench/alert_storm.py 200000 100             # four tally nodes, two shards, on loopback: 6.4 GB in all
lab/bench/alert_storm.py 200000 100 --normal    # the same in the normal lane, beside a critical program
```

| on 32 quiet cores, before this entry's changes, three runs | first storm | second |
| --- | --- | --- |
| close to the last subscriber's progress, s | 6.7, 5.4, 5.1 | 3.2, 3.3, 2.9 |
| CPU on one node's loops, s | 4.5, 3.5, 3.4 | 2.2, 2.5, 2.4 |
| critical wait before a storm in the normal lane, median and worst ms | 21 and 49, 24 and 75, 23 and 79 | 11 and 23, 11 and 24, 11 and 26 |
| and during it | 19 and 64, 18 and 68, 19 and 57 | 19 and 64, 13 and 45, 12 and 50 |

The first storm meets code that is not compiled yet. In the second, the first thread is the limit. In a profile of a first one, on a busy machine, it spent about 45% on sockets, 19% on intake, 14% on polls, 9% on JSON and 10% on the index.

**Threads for each lane were not built.** A storm that fills the first thread adds 1 to 8 ms to the critical median, and 20 to 40 to the worst, since lower lanes work in turns of half a millisecond. We did not find what the worst ones wait for.
A connection gets its loop before its lane is known, so it would have to be moved under Vert.x. And versions, questions and copies read the logs directly.

## What changed

| change | why |
| --- | --- |
| `SocketTexts` keeps a shared text outside the heap | each socket copied it there, into memory that was first cleared |
| A critical log begins its sync before events are made, and all its subscribers wait for that one | seals' ids, cursors and a second subscriber's sync lay in front of it |
| An earlier stamp for an answer is set in memory | it forced the index and a seek. At full size that was 5% of the first thread |
| A log with no state and no gap skips those checks at a close | they were 4% of the first thread, with 1,500 programs |

With all of them, the first storm took 5.3, 4.9 and 5.0 s, and the second 3.2, 2.7 and 2.8, with 2.4, 2.1 and 2.2 s of CPU. Those runs did not alternate with the ones above, and the gain is near their spread.
None of the changes was timed by itself. The shares are from profiles before them.

## What stands in the way of a cheaper calm
At full size, with 23,500 answers a second, the first thread took 0.22 cores of a node's 1.2 to 2.0. Adding answers was 13% of it, their index 7%, progress 6% and subscribers 6%.
With 1,500 subscribers at one node, a quarter of it was one write to each socket for each close, and a tenth was one key for each log's progress. One record for all logs would save the latter, which is under 1% of a core, so we left it.
