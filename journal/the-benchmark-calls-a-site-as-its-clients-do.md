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

## The waits on quiet cores

Before (1884d5e62) and after (e2ce1cc6a) ran in turn, three times each, with five fleets side by side on cores of their own. Our limit of 105 s ended five of these 18 runs, all in the first turn. The rest checked their answers, found them right, and had no punctual scan refused. Waits are in ms.

```sh
bin/tallymark bench --real --seed 11 --programs missing --pauses none --thin-sites 0 --depots 6 --analysts 30 \
  --depots-named 600 --speed 600 --rate 1000 --history 25 --warmup 10 --seconds 30
```

| about 460 alerts in 30 closes, with the slow machine | before | after |
| --- | --- | --- |
| p50 | 341, 318 | 73, 73, 79 |
| p99 | 395, 447 | 98, 99, 97 |

That difference is the benchmark's token. **The target of 60 is missed.** These waits include the benchmark's call that closes.

```sh
bin/tallymark bench --real --seed SEED --programs missing --depots 6 --analysts 200 --depots-named 600 --history 0 --warmup 8 --seconds 40
```

| on the wall clock, with the slow machine, the thin line and the pauses | before: seeds 11, 229, 11, 561 | after: 11, 683, 11, 775 |
| --- | --- | --- |
| close to progress, p50 | 52, 52, 52, 47 | 52, 53, 54, 56 |
| the worst of 40 closes | 62, **874**, 70, 77 | 61, 64, **620**, 71 |
| at the median close: the last site has committed | 7, 7, 7, 7 | 7, 7, 8, 8 |
| the seals are in effect | 46, 47, 47, 41 | 46, 47, 47, 48 |
| the critical twin has decided | 47, 48, 48, 42 | 47, 48, 49, 49 |

So on the wall clock the slow machine never delayed the usual close, which is about 12 ms above the longest line. The two long waits were in a site's commit, and we take them for a paused member.
**These runs have no alerts, and too few closes for a p99.** A first try with 25 hours of history gave no figures: its backfill outlasted our limit of 170 s in all six runs, probably on the thin line.
