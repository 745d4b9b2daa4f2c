# The burst of 3,000 programs on the store of files: what limits it now

The store, the workers, amendments, unions and the new plans were each built and measured apart. These are their first runs together.
All are `bin/tallymark bench --seed 7 --depots 60 --analysts 3000 --depots-named 600 --shards 1`, with blinding and syncs on. None had its answers checked, since each was ended early.

| build | facts | machine | what happened |
| --- | --- | --- | --- |
| 74c2bd91 | 101 million (`--rate 556`) | 32 cores at a load of 130 | The deploys took 250 s, and two minutes later only one program was live. The depots had used 3,280 CPU-s. The normal twin had ordered 84 arrangements |
| 73d89439 | about 50 million (`--rate 278`) | 32 quiet cores | Deployed in about 60 s, and **all live after 158 s**. CPU-s: depots 1,371, of which the hub 77; two tally nodes 1,596. One node ordered 45 arrangements, and wrote 13.6 GB |
| the same, twice more | | its processors waited 2,000 to 3,300 s for their host | Both passed our limit of 300 s with no output |

The target is 150 s for 200 million facts, so it is **missed by a wide margin**.

## What the first run showed

Its clock means little: the normal lane's threads have a lower priority, and other work starved them. Its counts and shares did show three faults, which are mended.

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
