# Old repeats filled every node's first thread

**Found by** [the fifth run at the full size](../where-the-time-goes-at-the-full-size.md#the-fifth-run-at-c0ed1d9ae), and a model-written reading of its logs.

**How it showed.** At five times the rate, after one tally node was killed and another emptied, a quarter of the normal lane's programs fell a minute or more behind.

**Our wrong guess** was that the two lone twins, whose hosts took half of their cores, could not keep up. Their own logs say otherwise: they never had more than 79 programs a minute behind, where the benchmark had 770.
Those were a quarter of each shape of program, which fits the subscribers of two nodes of the eight.

**Cause.** Every node takes every answer from both twins, on its first thread, and the peak had about 45,000 a second.

| that thread, on a machine that was not starved | cores |
| --- | ---: |
| calm | 0.15 to 0.27 |
| the first 90 s of the peak | 0.50 to 0.56 |
| from 240 s on, with the same number of answers | 0.8 to 1.0 |

A node remembers its last few seconds of answers. Each copy from a twin that lags by more cost it a read of RocksDB. A node that is slow for that reason falls behind in the flows of the other twins too, and then reads for those as well.
No profile was taken in that run, so this is inferred from the small fleet below. [It had happened before](a-lagging-twins-answers-swamped-every-node.md). That cure trusted a filter, and [was taken out](d24-the-guard-sampled-answers.md) with nothing in its place.
So the fault is in 9e5374a43 too, and is no regression of the work on speed.

**Fix.** A lagging twin's repeats come in about the order in which the log got them. A look-up yields the answer's position, and after two that lie close together `RepeatReadAhead` reads the 128 answers around them in one scan.
An answer is still a repeat only if its identity is found, so a late one is still noticed.

| option | why not |
| --- | --- |
| Drop what the progress covers | It gives up the guard against a late answer, which has caught several bugs |
| Remember more | Six minutes of the peak are a gigabyte |
| Only read a lagging twin's flow when there is time | At 15 µs a repeat it would never be read to its end, and the shard would have no second source |
| Have the twin leave out what a receiver has | That too gives up the guard |

Old repeats also no longer displace new answers from that memory.

**Measured** on six shared cores, once each: two nodes, two shards, 100 programs and 45,000 answers a second. One node is paused for 25 s. The figures are of the other's first thread, which otherwise uses 0.19 cores.

| | its further CPU for 1.1 million repeats | busiest 5 s | back to normal after |
| --- | ---: | ---: | ---: |
| 1ba85ae45 | 14.9 s | 0.94 cores | 25 s |
| with the fix | 3.4 s | 0.53 cores | 10 s |

**A second cure.** The next run at the full size, still without that fix, stalled every node's subscribers for up to 66 s while two twins returned. By our estimate their repeats would have filled the thread even at 3 µs.
All flows waited in one queue, so each got a window a round, and a live flow's window is 64 small messages. `TwinMessages` now gives the flows equal work, and counts an old repeat 17 times.
With 110,000 answers a second and a pause of 20 s, the worst wait of a healthy node's subscriber in each 5 s of the catching up fell from 780 to 1,077 ms to 329 to 629. It was 146 to 721 before the pause. That is one run each.

**Test.** `DeliveryQueueTest.aTwinThatSendsOldRepeatsGetsLittleWhileLiveOnesWait` has a mutant. `CoveredAnswersTest.theRepeatsOfATwinThatLagsTakeFewReads` counts the reads, and has a mutant.

**Cost.** Up to about 14 MB of heap, by arithmetic, once a twin has lagged. With S shards, a node reads S answers for each repeat of one twin.

**Left.** New answers still share one thread, at 4 µs each here and about 8 on that run's machines. A node that gets half of a core cannot take 45,000 a second.
