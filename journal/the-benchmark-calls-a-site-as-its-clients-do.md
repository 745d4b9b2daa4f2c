# The benchmark calls a site as its clients do

Two findings against the product were the benchmark's own. **All changes here are to the benchmark, and none is a gain of the product.** Figures with pauses, or with `--speed` and a slow machine, do not compare across them.

## The slow machine that seemed to stay in its pair

With `--real --speed 60`, [the median wait stayed near 280 ms](quiet-figures-after-the-second-speed-work.md). `/v1/fleet` showed the slow machine as a spare all the while.
With `--speed` the benchmark sends the closes. It sent them to the site's first node, which is the slow one, and with the admin's token. Such a call is noted in that node's audit log first, which syncs the file and its folder: twice 125 ms on average. On the wall clock no close is a call.

| option | verdict |
| --- | --- |
| **Use the depot's token, as a source does** | Chosen. A depot's daily work is not audited |
| Do not wait for the audit log | The promise is that a crash hides no act of the admin's |
| Sync the folder only when the file is new | It would halve the wait, and leave it far above calm |

Our wrong guess was that the pair's rule failed with few facts, or without the clock's closes.

## The 740 punctual scans that were refused

[Both runs at the full size](where-the-time-goes-at-the-full-size.md) refused about that many. The benchmark had two ways to cause that.

### Its first closes passed its own scans

The timetable starts some seconds after the history ends, and the scans of that gap leave in its first second. The benchmark's first two closes left before them. With a gap of over 3 s, they passed the oldest. It now makes no close before its third second.

We had blamed the stalls alone, until a small run with a mended sender refused 143 scans. A new line in the log then showed that such batches left on time, were answered in 0.2 s, and were all of the first second.
With the start put off by 6 s, a depot with 200 scans a second refused 908, and none after the change.

At the full size, both timetables began 3 s after the load had ended, and the history ends up to a second or so before that. A gap of 3.5 s would lose about 700 scans. That also explains why a run with bad stalls and one with few had nearly the same number.

### It waited at a node that stalled

The benchmark's scans are up to 3 s old when they leave, of an allowance of 5 s. It sent them to one node, and waited there for 15 s.
A site goes on closing without a node that stalls, and cannot know what lies in that node's socket. That is why [the clients try a second node after 200 ms](a-scanner-tries-a-second-node-after-200-ms.md).

We ran both kinds of scanner in virtual time, at a site of three whose machines each stall for a sixth of the time, alone and together. Half of the sites had a slow disk too. Each cell has 40 seeds and about 28,000 scans.

| scans refused, with stalls of up to | 0.5 s | 1.9 s | 3 s | 7 s |
| --- | ---: | ---: | ---: | ---: |
| 3 s old, and waiting at one node | 0 | 3 | 136 | 1,167 |
| 4.4 s old | 0 | 529 | 1,395 | 2,167 |
| either age, and trying the next node after 200 ms | 0 | 0 | 0 | 0 |

`StalledSiteTest` keeps the last row. The benchmark now tries the next node once one has been silent for 200 ms, and begins the next call at the node that replied. A node that is busy but answers other calls causes no copies.

**The refusals at the full size are explained by inference, and were not traced one by one.** The benchmark kept only their sum. In the first run some calls took 6 s, so both causes probably had a part. In the second no measured batch was acknowledged after more than 1.9 s, which points to the start.
The benchmark now prints, for a depot's first refusals, when the batch was due, how late it left and how long the site took.

Holding closes for a node that is silent would save such a scanner. It would also make every alert wait out each pause, which a spare is there to prevent.
