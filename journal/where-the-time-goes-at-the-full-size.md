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

## The second run, at 84b5d6652

It had `--programs all,alert`, and so 2.17 billion facts, and ran once, for 237 core-hours. **None of the 15,945 sampled answers was wrong. None of them was the complete alert's,** which was never live.
**It does not compare cleanly with the first.** It had 12% more facts and the complete alert, and its tally nodes had an older processor. The hub's load of nearly the same facts took 500 s for 301. But its depots' hosts took less, 4% while it was calm, and the layout was better.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores, up to the 90% | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| loading the history | 500 s | not counted | 161, 223, 500 s | | the hub |
| deploying | 117 s, and 43 for the analysts' | 1 s | | depots 65, 14, 7, 0.4, 15; tally nodes 28, 20, 20, 0.4, 32 | [the complete alert was planned five times](the-complete-alert-is-planned-once.md). `missing` was deployed after it |
| rows reach the tally nodes | 664 s | 68 s | 432, 664, 664 s | tally nodes 43, 21, 11, 0.7, 24; depots 27, 10, 5, 0.6, 58; hub 16, 3, 0.4, 0.5, 80 | a slower machine: its host took 29%. Its twin answered for it |
| `missing` is live, from its deploy | 171 s | 10 s | | as above | |
| **all but the complete alert are live** | **687 s** | **68 s** | 452, 474, 687 s | as above; in the tail, tally nodes 41, 15, 7, 0.9, 37 | more work: `losses_by_period`, then `throughput` |
| the complete alert | over 690 s | | | | more work. It was 20 hours behind, with 9.6 GB of state in all |

| a calm close, ms after it was due | limit | half, 90% and all of the nodes, at the median close | all, at p99 |
| --- | ---: | --- | ---: |
| the owner begins it | 0 | 2, 7, 30 | 424 |
| its own sync has ended | 1 | 6, 11, 39 | 425 |
| it is committed and sealed | 4 | 10, 20, 59 | 609 |
| **the subscriber of `missing` has it** | **48** | **72** | **577** |
| the analysts' subscribers have it | 48 | 175 | 792 |

The limits are counted as before, with 22 GB into a node. The twins' steps were read too late for most calm closes. In the last nine, the critical twins decided 3 to 10 ms after their seals, and the normal ones 60 to 130.
While it was calm, the tally nodes' shares were 14, 12, 7, 0.6 and 67%, and the depots' 5, 5, 4, 0.8 and 85%. That is about 10 cores and 18, where the first run had 11 and 27, on other processors.
At five times the rate `missing` waited 72 ms at the median and 399 at p99, and the analysts' programs 259 and 2,503. The closes after the two kills of tally nodes waited 1,071 and 398 ms, and that after the hub's owner's under 300. 723 of 26 million facts were sent on time and refused as late.

- **The backfill gained little that this run can show.** Once all were deployed, nine in ten were live after 357 s, where they took 450. The tally nodes now use 4.6 cores where they used 3.8, and idle for 22%.
- **Keys are still the largest part.** Joining batches with the index was 30% of a node's samples, and writing and merging runs 23%. Merges made a node write 139 MB/s while it took in 49. The sorted join still confirms each key by a random read.
- **Sites changed their pair 31 times in 220 s,** and not 340. We changed only the layout, and the hosts were quieter.
- **The emptied node copied 17 GB in 113 s,** at five times the rate. It served after 97 s, and was a full copy after 238. The killed node served after 29 s, and was no full copy 170 s after its start. Its machine was lost soon after, for a cause that we do not know.
- **Memory** peaked at 83% with the complete alert, where nodes took up to 117,000 major faults. It was 69% once that was removed.
- **Programs that were live fell over 2 s behind** several times while others backfilled. The benchmark never listed `missing` among them.

**Our mistake.** The complete alert had shown no progress for ten minutes, and its description gave 16 minutes more. So we removed it, to measure the waits. The same call showed that it had just begun to move, with three minutes to go. Its time to be live is therefore not known.

## The third question for more machines

The second run never saw the complete alert live, and checked none of its answers. It also left a killed tally node that was no full copy after 170 s, which no smaller fleet has shown.
**Does the complete alert go live beside the rest, are its answers right, what does a node that comes back wait for, and what do the changes to keys, deploying and the tail gain at this size?**
The fleet and its layout are those of the second run, so that the two compare. A rehearsal on 18 small machines goes first.

## The third run, at a8939c19f

It had the second run's seed, programs and layout, and ran once, for 245 core-hours. `missing` had a subscriber at two nodes, and the benchmark's scanners tried a second node after 200 ms.
**None of the 11,908 sampled answers was wrong. Again none of them was the complete alert's.** The hosts were the worst so far: they took 20% of the tally nodes' time, over 40% at three of them, and 59% of the client's.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| loading the history | 356 s | not counted | 131, 199, 356 s | | a slow machine, and then the hub |
| deploying | 63 s | 1 s | | depots 60, 11, 10, 0.6, 19; tally nodes 27, 16, 24, 0.3, 33 | 45 s of it are the analysts' |
| `missing` is live, from its deploy | 227 s | 10 s | | | |
| **all but the complete alert are live** | **723 s** | **68 s** | 452, 476, 723 s | up to the 90%: tally nodes 38, 17, 20, 0.5, 25; depots 24, 9, 13, 0.7, 54; hub 13, 3, 12, 0.6, 71. In the tail: tally nodes 32, 13, 17, 0.7, 37 | more work: `losses_by_period`, then `moved_while_held` |
| **the complete alert has caught up** | **1,400 to 1,450 s** | | | from 723 to 1,030 s: tally nodes 19, 12, 24, 0.8, 45 | waiting: no twin's workers used a whole core. One shard's twins both lost about 45% to their hosts |

| a close, ms after it was due | limit | half, 90% and all of the nodes, at the median close | all, at p99 |
| --- | ---: | --- | ---: |
| calm: the owner begins it | 0 | 2, 9, 22 | 88 |
| calm: it is committed and sealed | 4 | 12, 36, 63 | 328 |
| calm: the subscriber of `missing` has it | 48 | 163 | 1,432 |
| at the peak: it is committed | 4 | 14, 36, 115 | 443 |
| at the peak: the critical twin has decided | 45 | 116, 142, 142 | 807 |
| at the peak: the subscriber has it | 48 | 269 | 6,087 |

- **This run shows no gain in the backfill.** Half and nine in ten were live at the very same times as before. A fact cost a twin's node 5.4 µs where it had cost 5.9, on other processors. Joining with the index fell from 30% of the samples to 20%.
- **The waits at the subscriber measure the client.** At the peak it got under three cores, and sent batches up to 4 s late. 2.6 of 24 million punctual facts were refused as late, while every site went on committing its closes. Its second tries may have added to its own load: we cannot tell that apart.
- **The complete alert waits more than it computes.** Once the rest was live it gained about half an hour in 15 s. We blamed the slowest shard and the other programs' closes, which the next run showed to be wrong, or not all. It had 11 GB of state, and gave 130,100 alerts just after the benchmark had stopped listening.
- **A node that comes back waits for a checkpoint, and that waits for every program to pause.** The killed node served after 23 s, and had caught up after 40. The emptied one served after 81 s, had its 19 GB after 98, and had caught up after 127. Neither was a full copy after 310 s. Each was then writing one last large program, which we take for the complete alert. We did not wait for the end.
- **Memory** peaked at 82%.

## The fourth question for more machines

In the third run the complete alert caught up just after the benchmark had stopped listening, so its answers are still unchecked. And a starved client spoiled the waits.
**Are its answers right over two billion facts, and what does `missing` wait at 600 sites when the client is healthy?** The fleet stays the same. It gets 200 analysts' programs in place of 3,000, so that the run is short, and the better of two machines as its client.

## The fourth run, at 2a58139b0

It had `--programs missing,alert --analysts 200`, and ran once, for 190 core-hours. **It did not answer its first question:** the complete alert was still 10.8 hours behind after 1,070 s. None of 1,031 other sampled answers was wrong.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| `missing` is live, from its deploy | 215 s | 10 s | | | it shares the cores with the other lane |
| **all but the complete alert are live** | **332 s** | **68 s** | 323, 325, 332 s | tally nodes 39, 20, 15, 0.4, 25; depots 25, 10, 12, 0.6, 52 | no tail: all waited for the same rows |
| the complete alert | over 1,070 s | | | from 360 to 770 s: tally nodes 15, 13, 19, 0.3, 52 | waiting, probably for checkpoints |

| a close, ms after it was due | limit | half, 90% and all of the nodes, at the median close | all, at p99 |
| --- | ---: | --- | ---: |
| calm: the owner begins it | 0 | 2, 12, 34 | 114 |
| calm: it is committed and sealed | 4 | 16, 44, 108 | 425 |
| calm: the critical twin has decided | 45 | 124, 211, 211 | 543 |
| **calm: the subscriber of `missing` has it** | **48** | **184** | **665** |
| at the peak, with a tally node and the hub's owner killed | 48 | 224 | 1,689 |

- **The complete alert stands still for minutes at a time:** at 40.1 hours behind for 90 s, and at 19.2 for 120 s, while the workers used a tenth of a core. In one profile six of eight twins were saving a program. It has 13 GB of state in all, and a returning twin wrote such a program at 4 to 12 MB/s.
  So we take it that a program rests while a twin saves it, and that the shards then wait for each other. That is an inference, and nothing tested it. Fewer other programs did not help.
- **One twin's thread spent a fifth of its time** in `ReadWindowReview.slowestSender`.
- **The client was healthy, and no punctual scan of 21 million was refused.** So the refusals of the earlier runs were very likely the benchmark's.
- **The hosts took 34% and 61% from the two twins of one shard,** and those two were the last at most closes. They took 14% from the depots, where the slowest site needed 108 ms at the median close. In the second run that was 4% and 59 ms.

## The question for a rehearsal

A twin now logs which brake holds each program that is behind. One machine has never shown the complete alert's stalls on idle cores, and has no room for 270 million rows at each of four twins behind lines of 40 ms.
**Which brake holds the alert at that size, and does the benchmark's check of it end?** A quarter of the fleet should say: 150 depots and two shards, on 127 cores. It also rehearses the commands of the next run at the full size.

## The rehearsal, at e9066fe24

It had 577 million facts and 762 programs, ran once, and took 35 core-hours. The hosts were quiet: they took 1 to 7% from the tally nodes.
**All 18,556 sampled answers were right, and 226 of them were the complete alert's.** The check took 162 s.

| s after the first deploy | what happened | the tally nodes: computing, in the kernel, stolen, on disk, idle, % | what held the alert |
| --- | --- | --- | --- |
| 0 to 57 | The depots take the programs and begin their passes. Their machines are full, and few rows leave | one node: 20, 8, 0, 0, 71 | the depots |
| 57 to 155 | The rows come, and all but the alert become live | 50, 17, 4, 4, 25 | the twin's thread, which appended rows for two thirds of the time. The alert gained 12 of its 50 hours |
| 155 to 309 | The alert alone | three nodes: 16, 5, 4, 1, 75 | it worked for 55% of the time, on the twin's own thread. The read window took 25% |

- **The alert is one core's work, done late.** It needed 80 s of a core at each twin, nearly all for the last 24 hours, when its candidates fall due. It never stood still for over 20 s, so the stalls of the fourth run are still not explained.
- **The window followed the faster twin of each shard.** When the alert was live, the slower twins' first stages were 15 and 18 hours behind, with 1.5 million tuples waiting and twice the state. They needed 65 and 170 s more.
  One of the faster twins was killed meanwhile, and the alert stood still for 32 s, although the other's health said `whole`. The window now follows the hindmost stage, and `whole` compares the twins.
- **One node stopped itself for 20 s, because a sync had not returned for 10 s.** Its disk took 93 MB/s and was 92% busy, while the backfill wrote more into the page cache. It began again from its last checkpoint. We first took it for a slower machine.
  Nothing bounded the bytes that a backfill had written and not synced. [Now they are bounded](bugs/a-backfills-writes-held-up-the-logs-sync.md), but not in the fifth run, where no node stopped.
- The killed node was whole 29 s after its start, and the emptied one after 76 s, with 10 GB.
- **The depots' first minute is left as it is.** With 3,012 programs an owner of 5.9 million facts took 39 CPU-s: 14 for three passes over its log, 7 for its feed, and 3 for the index of symbols, which its replica builds too. No part stands out, and it counts only because 49 nodes share a machine.

## The fifth question for more machines

Since then a twin saves without a pause and by a budget of time, its programs work beside a backfill's appends, a program's stages run at once, shards get credit by bytes, and a node that returns copies only what it lacks. Each was measured on at most a seventh of one node's rows.
**Is the complete alert live within 300 s beside 3,011 programs, are its answers right over two billion facts, and when are a killed and an emptied node whole at the peak?** The fleet and its layout are those of the second and third runs.

## The fifth run, at c0ed1d9ae

```sh
bench --seed 6303 --depots 600 --programs all,alert --analysts 3000 --depots-named 600 --attach-missing 2 --cluster ... --from ... \
  --sample 500 --pauses one --patience 900 --warmup 45 --seconds 360 --peak 5 --peak-after 150
```

It had 2.26 billion facts, and ran once, for 287 core-hours. **Every target was missed, and the benchmark called the run incomplete,** since 770 programs were behind at its end.
The hosts took 14% of the tally nodes' time, and a third to a half of it from three of them for minutes at a time. The thin lines began shortly before the measuring.

**None of 27,946 sampled answers was wrong. The complete alert's were checked too, for the first time at this size: all 188 that were sampled of 161,697 were right, and none was missing.**
The alert had not caught up when the benchmark stopped listening. So a model-written driver, which is not in the repository, subscribed to the same fleet afterwards, and gave the benchmark's own ledger and examiner what came. To get there we stopped the three slowest twins.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| loading the history | 364 s | not counted | 140, 196, 364 s | | the hub |
| deploying | 40 s | 1 s | | depots 81, 14, 4, 0.1, 1; tally nodes 34, 18, 15, 0.4, 32 | 50 nodes share each depot machine |
| `missing` is live, from its deploy | 156 s | 10 s | | | it waits for the depots |
| **all but the complete alert are live** | **636 s** | **68 s** | 414, 435, 636 s | up to the 90%: tally nodes 45, 18, 14, 0.8, 22; depots 22, 9, 11, 0.6, 57; hub 16, 4, 4, 0.4, 76. In the tail: tally nodes 36, 13, 15, 1.2, 35 | more work: `skipped_step`, `throughput` and `losses_by_period`, each with one stage on one core |
| **the complete alert** | **not live in 1,450 s,** when the traffic ended | | | from 640 to 750 s: tally nodes 27, 12, 17, 1, 44 | waiting for the slowest twin of the fleet |

| a close, ms after it was due | limit | half, 90% and all of the nodes, at the median close | all, at p99 |
| --- | ---: | --- | ---: |
| calm: the owner begins it | 0 | 3, 11, 17 | 108 |
| calm: it is committed and sealed | 4 | 18, 41, 78 | 341 |
| **calm: the subscriber of `missing` has it** | **48** | **110** | **502** |
| calm: the analysts' subscribers have it | 48 | 257 | 1,030 |
| at the peak: it is committed and sealed | 4 | 16, 47, 109 | 798 |
| **at the peak: the subscriber of `missing` has it** | **48** | **200** | **862** |
| at the peak: the narrow analysts' subscribers have it | 48 | 1,346 | never |

The alert was catching up throughout. While it was calm, the tally nodes used 16 cores, and the depots about 22. At the peak one tally node was killed, another emptied, and the hub's first member killed. No punctual scan of 34 million was refused.

- **The stall is explained.** The alert stood at 20.5 hours behind for 290 s. The faster twin of each shard waited for its read window, with its first stage hours ahead, while its later stages went back and forth between the positions of two starved twins.
  [A slow twin's cuts kept replacing the faster one's](bugs/a-slow-twin-took-the-later-stages-back-to-its-pace.md), so the slowest of eight twins set the pace. That fits the third and fourth runs, whose hosts starved a twin too. Saving, which we had blamed, was not it.
  **The cure came after this run, and has not run at this size.**
- **The backfill gained little.** Nine in ten were live after 435 s, where they took 474 and 476, and the tail was 201 s, where it was 213 and 247. With other hosts that shows no gain. A fact cost a twin's node 5.1 µs until the measuring began.
  A node took in 47 MB/s, and 80 in the rehearsal. Its twin's thread appended rows for 65 to 75% of the time, in steps of up to a second, and handled messages for 10 to 34%. On one node the workers ran on 3.1 cores and queued for 2.7, while a fifth of the machine was idle.
  Programs that were live fell over 2 s behind again and again meanwhile.
- **The normal lane did not keep up at the peak, which is worse than in any earlier run.** The two faults left each of two shards with one twin, and the hosts took 50% and 37% from just those. The alert was still catching up beside them.
  The build also shrank the window on a site's line for a node that stalls, which was mended afterwards. We cannot tell these causes apart, so **a regression is not ruled out.**
- **The killed node** served 44 s after its start, was a full copy after 61, and `whole` after 89. That word now also means that no live program is behind there.
- **The emptied node** copied 18 GB in 509 s from a starved partner, served after 327 s, and was a full copy after 544. It was not `whole` when we stopped.
  It then sent six minutes of answers again. The alert, which must wait while any outbox is crowded, got 1% of the time there for a minute and a half. We infer that the outbox was that of the answers.
- **Our intervention.** After about 820 s, before the measuring, we replaced the most starved machine. It was away for 50 s, so [a node with no room stood in](bugs/a-node-with-no-room-stood-in.md), and we moved the shard back.
  The new machine copied 18 GB in 164 s and was a full copy after 227. Its host was nearly as bad, and it was never `whole`.
- One program that came during the measuring got 422, since it would keep all scans for ever. Memory peaked at 81%.

## The sixth question for more machines

Three cures came after the fifth run: for a slow twin's cuts, for the window of a node that stalls, and for unsynced bytes. A quarter of the fleet had shown neither the alert's stall nor the lag at the peak, so it cannot show that they are gone.
**Does the complete alert become live now, and does the normal lane keep up at five times the rate while one tally node is killed and another emptied?** The fleet is the fifth run's.

## The sixth run, at 1ba85ae45

It had the fifth run's command, with `--seed 6404 --seconds 420`, and 2.22 billion facts. It ran once, for 204 core-hours, and we did not intervene. The hosts took 3% of the tally nodes' time in the backfill, and up to 28% from one at the peak.
**The complete alert was live, for the first time at this size, after 683 s. None of 69,781 sampled answers was wrong or missing, 62 of them the alert's.** The benchmark still called the run incomplete, since one of the last programs to be deployed had not caught up. Every target was missed.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| loading the history | 274 s | not counted | 132, 161, 274 s | | the hub |
| deploying | 31 s | 1 s | | depots 60, 13, 7, 0.5, 20; tally nodes 42, 21, 8, 0.3, 29 | 50 nodes share each depot machine |
| `missing` is live, from its deploy | 141 s | 10 s | | | it waits for the depots |
| **all but the complete alert are live** | **510 s** | **68 s** | 325, 341, 510 s | up to the 90%: tally nodes 49, 20, 3, 0.7, 27; depots 28, 9, 4, 0.4, 58. In the tail: tally nodes 52, 10, 1, 0.8, 36 | more work: `skipped_step`, `losses_by_period` and `late_by_region`, each with one stage on one core |
| **the complete alert** | **683 s** | 68 s | | alone, from 510 s: tally nodes 28, 10, 3, 0.6, 58 | it worked for 30 to 55% of the time, and waited for its twin's thread for most of the rest |

| a close, ms after it was due | limit | half, 90% and all of the nodes, at the median close | all, at p99 |
| --- | ---: | --- | ---: |
| calm: the owner begins it | 0 | 2, 6, 7 | 47 |
| calm: it is committed and sealed | 4 | 14, 33, 41 | 141 |
| **calm: the subscriber of `missing` has it** | **48** | **89** | **183** |
| calm: the analysts' subscribers have it | 48 | 199 | 307 |
| at the peak: it is committed and sealed | 4 | 12, 25, 39 | 655 |
| **at the peak: the subscriber of `missing` has it** | **48** | **101** | **630** |
| at the peak: the narrow analysts' subscribers have it | 48 | 350 | 41,255 |

While it was calm, the tally nodes used 10 cores, and the depots 21. No punctual scan of 34 million was refused. The hosts were far quieter than in the fifth run, so **the better figures are not shown to be the product's.**

- **The alert no longer stalls on a slow twin.** At its slowest it gained under an hour in a minute, which is not traced.
- **The peak alone is carried.** For its first minute the analysts' p99 was 0.3 to 0.7 s in each 15 s. Then one tally node was killed, another emptied, and the hub's first member killed. For 45 s about 30 programs were late, `reached` by up to 45 s, although each shard had a healthy twin.
- **The returning nodes stalled the healthy ones.** When both had their state back, they derived the answers of their absence again, and sent them to all. For 105 s the event loops of all eight nodes were full, at 1.1 to 1.3 cores where the peak alone took 0.6 to 0.8, and every subscriber of the normal lane fell up to 66 s behind. The healthy twins themselves had one program behind.
  In the fifth run we had blamed the starved twins for the same picture. That the repeats filled the loops is an inference: our profiles ended 15 s too early. [A small fleet then showed it](bugs/old-repeats-filled-every-nodes-first-thread.md), and the cure has not run at this size.
- **`whole` came too soon.** The killed node served 19 s after its start, was a full copy after 36, and said `whole` after 129, while its log had over 200 programs behind. It had 17 behind after 300 s. [That word is mended](bugs/whole-went-by-missing-or-old-reports.md), and [the slow return is not](bugs/a-returning-twin-is-slow-among-thousands-of-programs.md).
  The emptied one was a full copy after 131 s, served after 163, and said `whole` after 165, with 298 behind.
- Memory peaked at 84%.

## The seventh question for more machines

Since the sixth run, old repeats no longer go through each node's first thread, and `whole` goes by fresh reports. Some hundred other fixes came with them. A small fleet has shown the cure, but it had not shown the fault at its size either.
**Do two returning tally nodes still put every subscriber a minute behind at the peak, and are the answers at the full size still right?** The fleet is the sixth run's.

## The seventh run, at 57ccbb7d3

It had the sixth run's command with `--seed 7407`, and 2.30 billion facts. It ran once, for 212 core-hours, and we did not intervene. The hosts took 1 to 2% of the tally nodes' time.
**The returning nodes no longer stall the others. But none of its answers was checked:** DuckDB ran out of its 15 GiB of scratch on some analyst's program, and the answers were only in the benchmark's memory. The sixth run's check had passed with another seed, and we had not rehearsed this one. So half of the question is unanswered.

| phase | took | limit | half, 90% and all had finished | computing, in the kernel, stolen, on disk, idle: % of all cores | why the last were last |
| --- | ---: | ---: | --- | --- | --- |
| loading the history | 389 s | not counted | 124, 145, 389 s | | the hub |
| deploying | 25 s | 1 s | | depots 46, 9, 4, 0.4, 40; tally nodes 37, 17, 6, 0.2, 39 | |
| `missing` is live, from its deploy | 156 s | 10 s | | | it waits for the depots |
| **all but the complete alert are live** | **492 s** | **68 s** | 373, 404, 492 s | up to the 90%: tally nodes 49, 20, 2, 1.3, 28; depots 39, 8, 4, 0.3, 49. In the tail: tally nodes 47, 13, 1, 2.7, 35 | `losses_by_period`, `stuck_by_route` and `reached` |
| **the complete alert** | **785 s** | 68 s | | alone: tally nodes 30, 10, 1, 1.1, 57 | not looked into again |

| a close, ms after it was due | limit | p50 | p99 | the sixth run's p99 |
| --- | ---: | ---: | ---: | ---: |
| calm: it is committed and sealed at all sites | 4 | 16 | 66 | 141 |
| **calm: the subscriber of `missing` has it** | **48** | **78** | **478** | 183 |
| calm: the narrow analysts' subscribers have it | 48 | 213 | 558 | 307 |
| at the peak: it is committed and sealed at all sites | 4 | 38 | 808 | 655 |
| **at the peak, with three kills: the subscriber of `missing` has it** | **48** | **89** | **764** | 630 |
| then: the narrow analysts' subscribers have it | 48 | 270 | **1,003** | 41,255 |
| then: the broad analysts' | 48 | 357 | 3,856 | |
| then: those of the eleven other named programs | 48 | 431 | 10,789 | |

A p99 of 150 calm closes is the second worst, and a node is paused each minute, so one run says little about it. No punctual scan of 32 million was refused, no program was suspended, and no tally node halted.

- **The killed node** served 18 s after its start, was a full copy after 41, and was `whole` after 153.
- **The emptied node** served after 134 s and was a full copy after 139. It was not `whole` when the run ended after 247 s, and said that all 3,011 programs were behind. That word is now true, and the return is as slow as before.
- **The calm tally nodes took 18.5 cores, where the sixth run's took 10. We did not trace that.** It was steady for three minutes, in the normal lane's threads. One twin's log gave 44% of its thread to upkeep. Memory was at 85% against 72%, with about 700 major faults a second, and the run began at midnight and not at 20:00. It may also be the cost of a fix.

## What stands in the way

| target | obstacle | the measurement |
| --- | --- | --- |
| all live in 300 s | A twin appends on one thread, in short parallel phases, and with 600 depots that thread also has their messages. [Larger batches gained nothing](larger-batches-of-keys-gain-nothing-in-a-fleet.md) | rows come at 57 MB/s with a quarter of the cores idle, and nine in ten are live after 341 s |
| a tail of 30 s | [A stage has one core](the-stages-of-a-program-run-at-once.md), and stops whenever the twin's thread does other work than appending | 169 s. The last programs work for a tenth to a half of the time |
| the complete alert is live in 300 s | It can only follow the rows, and then has the same tail | it gained 4 hours a minute, and it had 22 to go when the rows were in |
| a p99 of 100 ms | Stalls of the hosts, at the sites, the centre and the client. [A close without the owner](alternatives/a-close-without-the-owner.md) would weaken a promise, and not reach it | the slowest of 600 sites has sealed after 141 ms at p99 on quiet hosts, and 341 on busy ones |
| a killed node is whole in 45 s | Starting from its checkpoint, and then the work since | 28 s passed before its normal lane had started, and at the peak its programs needed over 200 s more |
| an emptied node is whole in 120 s | 21 GB come from one partner, which also carries the shard alone | 131 s, and 509 s from a starved partner |
| half of the calm cores | The depots are most of them, and [their profile is flat](a-calm-sites-cost-is-cold-code.md) | 30 ms a second for a site, against a floor of 3.5 |

Three cures for the wait were weighed against these figures, and none was built.

| cure | could gain | why not |
| --- | --- | --- |
| [Commit on any two disks](a-commit-keeps-needing-both-members.md) | about 20 ms at the median close, and 3 to 22 at p99, since the owner's own sync is nearly as late | It leaves the p99 |
| Commit the intent to close beforehand, and announce it without a sync | 30 to 70 ms at the median close. It leaves a p99 of over 420 | It breaks I2, and a successor would have to refuse punctual scans |
| Wait longer for a silent partner when the spare is slow | up to 0.8 s for a short stall, at one site in seven | It costs as much for a long one |

Only a close that the other two machines can make without the owner, and without the catalog, would hide a stalled owner. [It was modelled and tried](alternatives/a-close-without-the-owner.md), and stays out.
