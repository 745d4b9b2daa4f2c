# Where the time goes at the full size

## The question for more machines

The full size [last ran](the-whole-target-in-its-steady-state.md) at 4ad56fa2, on lines without delay, with two machines a site and no check of its answers.
One machine of 32 cores holds neither 1,800 depot processes nor two billion facts twice over, and small profiles explain only one of the three cores that a calm tally node used there.
**Under real conditions, which phase takes how long, what do the machines do meanwhile, and who is last?**

The smallest fleet that can say has the target's eight tally nodes of 8 cores, and 36 such machines for the depots: with half as many, sharing a machine set the wait. A rehearsal of 8 depots on 17 cores goes first, so that no large fleet waits for a mistake in a script.

## The first run, at 71bfe320d

```sh
bench --seed 2801 --depots 600 --cluster ... --from ... --sample 4000 --pauses one --warmup 75 --seconds 220 --peak 5 --peak-after 120
lab/bench/machine_times.py record fleet     # on each machine
```

It had 1.94 billion facts, 3,011 programs, TLS, an office, and three nodes a site. Lines took 20, 30 or 40 ms each way, and 90 nodes had syncs of 50 to 200 ms more.
Each depot machine ran 49 nodes, and the hub had three machines of its own. Twelve sites shared 24 Mbit/s, but only once all programs were live. The complete alert was not in it. It took 178 core-hours, and ran once.
**All 8,013 sampled answers were right,** and no program was refused or suspended.

These virtual machines are worse than the real conditions in one way: their hosts took 9% of the depots' CPU time, and up to 36% of one machine's, in stalls of up to 3 s. Their processors differ by up to a factor of two.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores, up to the 90% | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| loading the history, at 38 machines | 301 s | not counted | 128, 162, 301 s | | more work: the hub has a tenth |
| deploying | 31 s | 1 s | | depots 72, 14, 8, 0, 7; tally nodes 36, 21, 10, 0, 33 | 16 owners on each machine plan the same programs, and this made 979 pairs change |
| rows reach the tally nodes | 527 s | 58 s | 453, 527, 527 s | tally nodes 41, 17, 7, 0.4, 35; depots 22, 9, 10, 0.5, 59; hub 10, 3, 2, 0.4, 85 | the two last lost the most time to their hosts |
| `missing` is live | 150 s | 10 s | | as above | it shares the cores with the other lane |
| **all programs are live** | **672 s** | **58 s** | 468, 481, 672 s, of the programs | as above; in the tail, tally nodes 48, 12, 4, 0.5, 36 | more work: `losses_by_period`, `lanes_losing` and `left_on_the_floor`, each on one core |

| a calm close, ms after it was due | limit | half, 90% and all of the nodes, at the median close | all, at p99 | why the last were last |
| --- | ---: | --- | ---: | --- |
| the owner begins it | 0 | 3, 9, 25 | 461 | a stalled machine, or 33 members that wake at once |
| its own sync has ended | 1 | 8, 20, 72 | 483 | the same |
| it is committed and sealed | 4 | 16, 44, 98 | 959 | the same at the replica, and changes of the pair |
| the seals are in effect at a twin | 44 | 105, 119, 119 | 1,053 | waiting for the slowest site |
| the critical twin has decided | 45 | 108, 128, 128 | 1,008 | the same |
| **the subscriber of `missing` has it** | **48** | **145** | **2,033** | the same. The rows above miss a close that a site skipped |
| the normal twin has decided | 45 | 245, 390, 390 | 983 | more work: 100 to 250 ms on the twin's own thread |
| the analysts' subscribers have it | 48 | 252 | 2,263 | |

While it was calm, the tally nodes' shares were 15, 12, 9, 0.6 and 64%, and the depots' 8, 6, 9, 0.6 and 76%. That is 11 cores at the tally nodes, and 27 at the depots.
At five times the rate, `missing` waited 264 ms at the median and 2,968 at p99. Neither the killed tally node nor the hub's killed owner delayed a close by 700 ms: stalls of the hosts did.
755 of 14.9 million facts were sent on time and refused as late. One stall kept calls waiting for 6 s, which is longer than the allowance.

**How the limits were counted.** A tally node took in 20 GB and kept 18. Measured on these machines, five senders deliver 351 MB/s to one node, and its disk takes 325 MB/s, so those bytes need 58 s. The critical lane keeps 3.2 GB of them.
At the target of 1.5 µs a fact, eight cores would need 91 s. Deploying is one commit, with 3,011 plans to send. A close needs a sync and a trip within the site, the longest line, and a sync and a hop at the centre.
The kernel's share includes all sending. The machines' tunnels are processes, which took half a core at each tally node. The hub sent 58 bytes a fact, so an average site on 2 Mbit/s would need about 700 s.

### What it says

- **The backfill is bound by the twin's own thread, and not by cores, lines or disks.** No tally node used more than 4.8 of its 8 cores, in any phase. That thread ran 71% of the time and queued 11%, and two thirds of its time were short parallel phases, one after the other.
  Searching and merging keys was about 45% of both lanes, and merges made a node write 92 MB/s while it took in 37. The depots mostly waited for the twins' windows.
- **One connection carries 66 MB/s here, and four carry 301.** So the slow copy of an emptied node in the earlier run, at 55 MiB/s, was its one connection. We had suspected its event loop.
- **The wait is the long tail of 1,200 machines.** Half of the sites had sealed after 16 ms, and the last after 98.
- **Sites changed their pair 340 times in 220 s, for five planned faults.** Nearly all followed a real stall, and the change itself took 140 ms. But 15 recruited a spare that was known to be slow, which took 620 ms and was undone soon after.
  And each change cost the surviving node 0.5 to 0.7 s of CPU.
- **Our layout made that worse.** The same three machines shared all of their sites. So when one stalled, its two partners took over 33 sites at once, were starved by that, and were replaced in turn. We first took the machines that were often last for the stalled ones. They were their partners.
- **`status` showed no depot as backfilling after 283 s,** though they sent rows for 200 s more. So the table has when the bytes arrived.
- **Memory** peaked at 82% of 32 GiB, counting mapped files: 9 GB of heap and native memory, and 14 of rows.

## The second question for more machines

Since then a backfill's rows are appended in large sorted batches, candidates are refuted by a sketch, and a close costs a twin far less for each depot and program. Each was measured on at most a tenth of one node's rows.
**What do they gain at 500 million rows a node, what is the bottleneck now, does the complete alert fit beside the rest, and how long does an emptied node need?**
The fleet stays the same, but each machine now shares its sites with most others of its zone, so that a stall does not starve two partners.
