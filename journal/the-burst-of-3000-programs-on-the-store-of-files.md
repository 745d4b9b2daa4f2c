# The burst of 3,000 programs on the store of files: what limits it now

The store, the workers, amendments, unions and the new plans were each built and measured apart. These are their first runs together.
All are `bin/tallymark bench --seed 7 --depots 60 --analysts 3000 --depots-named 600 --shards 1`, with blinding and syncs on. None had its answers checked, since each was ended early.

| build | facts | machine | what happened |
| --- | --- | --- | --- |
| 74c2bd91 | 101 million (`--rate 556`) | 32 cores at a load of 130 | The deploys took 250 s, and two minutes later only one program was live. The depots had used 3,280 CPU-s. The normal twin had ordered 84 arrangements |
| 73d89439 | about 50 million (`--rate 278`) | 32 quiet cores | Deployed in about 60 s, and **all live after 158 s**. CPU-s: depots 1,371, of which the hub 77; two tally nodes 1,596. One node ordered 45 arrangements, and wrote 13.6 GB |
| the same, twice more | | its processors waited 2,000 to 3,300 s for their host | Both passed our limit of 300 s with no output |

The target is 150 s for 200 million facts, so it is **missed by a wide margin**. We did not run that size.

## What the first run showed

Its clock means little: the normal lane's threads have a lower priority, and other work starved them. Its counts and shares did show three faults. They are mended, but the second run still lacked some of those changes.

- Readers could not move to a new arrangement during a checkpoint, so arrangements were retired at only a few moments, minutes apart.
- Every few deploys, a table that needed no history made an arrangement of its own.
- The twin gave 64% of its thread to rows, and 2% to the programs that waited for a cohort.

An ordinary depot spent 72% of its samples reading history, in many passes. It runs without the optimizing compiler, [to stay small](a-hub-without-a-flag.md). We left that, since fewer passes gain more.

## What is left, by the second run

- **The tally nodes used only about five cores each,** also in the last minute, when the depots were nearly idle. The last programs were `follow_containers`, `page_once`, `moved_while_held`, `manifest`, `bag_mates` and `downstream`, which read all history.
- **The programs' own state is now larger than the store.** In [a smaller run](a-twins-files-are-its-checkpoint-and-its-copy.md) it was mostly that of `missing_unless_contained`. On one shard its recursion is not narrowed to the parcels that are asked about.

## The question for more machines

One machine cannot hold the 1,200 processes of 600 depots, and bookkeeping has [failed before rows did](the-bookkeeping-of-a-burst-starved-the-fleet.md). Amendments, the flows of old rows and the new detection of failures have met only 60.
**Do 3,011 programs become live and stay so on 600 real depots with little history, and where do the CPU and the wait then go?**
The smallest fleet that can say has two shards, so that twins exchange cuts, and as few depot hosts as hold the processes.

## The answer: not yet, and the limit is the twin's own thread

Both runs were of d5372f09, with TLS and 40 minutes of history: `bench --seed 2801 --depots 600 --cluster ... --from ... --patience 240 --warmup 15 --seconds 45 --sample 2000`. Together they took 65 core-hours.

**The first was wasted.** We had ten depot hosts. A site's nodes take the hosts in turn, so an even number of hosts put all 600 owners on five of them, the hub included. Those five stood at 100% of their CPU, and no program was live after 230 s, not even `missing`.

The second had 19 depot hosts, and two for the hub. Measured from outside, the median machine was at 75% of its CPU just after the deploys, and the busiest at 91%. After 150 s more those were 54% and 73%, and the fullest had 59% of its memory.

| seconds | programs behind, of about 3,011 |
| ---: | --- |
| 114 | all; the deploys have just ended |
| 129 | all but `missing` |
| 189 | 628 |
| 340 | 221 |
| 537 | 131 |

From a close to its progress, `missing` waited 74 ms at the median and 166 at worst, and narrow programs 299 at the median. Those were taken during that backfill, so they are no steady state.

- **The normal twin's thread took 189 CPU-s in about 230 s, and its workers together 228.** Its samples show bookkeeping: `Twin.makeCuts` had 23% to 29%, which includes waking the programs, and receiving 16% to 25%. `Arrangements.poll` had 12% to 22%, and running programs 10% to 20%. In the first run, `ProgramSet.Cursor.has` alone had 15%, and `Coverage.listing` 13%.
- **The depots sent 47,000 seals a second.** One for each close on every twin's critical and normal flows would be 4,800. We take the rest to be those of the backfill flows, but did not count them apart. The node's first thread took 142 CPU-s in the same 230 s, mostly outside Java.
- **What stayed behind was mostly programs with extracts or engines at the depots.** `late_per_route` still lacked history from 423 depots after five minutes, and `moved_while_held` from 365.
- **`reached` fell behind as fast as time passed, for two minutes,** with all 600 depots listed as behind. It had moved on by the end. We do not know why, and it may be a fault.
- **The depots took 25,590 CPU-s in 346 s.** The hub took 472, or 139 µs for each of its facts. Its history workers had 69% to 80% of its samples, about half of that in extracts.

**Wrong guesses.** We expected all cores and fewer copies to bring the burst near its target. At 12 depots it became about twice as fast. And we expected amendments to end the cost that grows with depots, but cohorts still have a flow from every depot, and each distinct cut is still made from 600 coverages.

**Next,** in this order: count the seals by kind of flow and bound those of backfills; make cuts and polls cost nothing for programs that cannot move; find out why `reached` stood still; take the broad programs' extracts and engines off the depots; and put the programs' own state in files.
