# One twin of each shard catches up first

**Problem.** When all tally nodes returned after five minutes at five times the rate, alerts were current only after 18 s, and nobody knew why. The target is 6.

**Method.** A model-written driver, which is not in this repository, ran four sites and four tally nodes in network namespaces, with lines of 100 Mbit/s and 20 to 40 ms each way.
It loaded the outage's 1.74 million scans while the tally nodes were down. Each second it noted the hub's bytes, its TCP windows and each thread's CPU. Every alert was held against a model.

| seconds, with 200 other programs, on a machine with a load of 90 | what happens |
| --- | --- |
| 0 to 3 | the JVMs start, open their stores and vote |
| 3 to 6 | flows open, the twins order their backfills, and the line's windows grow |
| 6 to 13.5 | the hub's rows cross. The critical lane's are 45 MB, since each goes to two twins. That is 3.6 s of the line |
| 13.5 to 14.4 | 300 closes are decided and disclosed |

So the target was the floor. **One twin is enough for an answer,** so the line now serves the first twin of each shard before the others. Every depot favors the same, and what that twin cannot take goes to the others.

| in the simulator: 30,000 scans wait, and 256 kbit/s come up | before | after |
| --- | --- | --- |
| until the alert is current, s | 40 | 23 |
| bytes by then | 1,056,348 | 608,949 |

**Cost.** On a full line the second twin is a good copy no sooner than before, but now lags the first, so the depot's spool holds more.

## On 32 quiet cores it gained little, and the target is missed
The same driver ran with no other programs, and two fleets at once. Seven of twelve runs met their time limit of 85 s, which includes founding and checking, and gave no figure.

| | until the alert is current, s | MB by then |
| --- | --- | --- |
| before, BBR | 8.6 | 42 |
| after, BBR | 8.5, 7.5 | 42, 28 |
| after, CUBIC | 8.7, 8.6 | 42, 41 |

Rows begin to cross after 2 s, the rate takes 2 to 4 s to rise to 9 or 10 MB/s, and the last second decides. The line was seldom full, so the second twins lost little to the first.

## What else stands in the way
It helps only while the line is full. Alone, the critical lane sent 4 to 6 MB/s of the line's 12.
In a run on a line of 33 Mbit/s, CUBIC left its slow start at 38 to 129 packets with none lost, which is under 2 MB/s a connection. We take the jitter for the cause.
On a machine with a load of 150 the sockets had room, and the site's own window stayed small for 7 s. It takes a tally node that is slow to read for a queue on the line.
