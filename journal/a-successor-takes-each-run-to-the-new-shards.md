# A successor takes each run to the new shards

**Problem.** The number of shards was fixed at the founding, and a fleet can use only two tally nodes for each. A carrier's trial could not go from two shards to eight, and a fifth node got no work.

## Options

1. **Split or merge the twins' state.** It would move even a program that reads expired history. But plans have the number of shards built in (partial counts by `shard_of`, the home of a gathered relation, one stage for one shard),
   so an engine's state under one plan means nothing under another. Reasoned about, not built.
2. **Move each run as a change of priority does.** The new run is at once the program's own, and the old one answers beside it until the new has caught up. That was the plan. Reading the code showed four faults, so it was not built:
   - A run that starts in the future, to gather its look-back, leaves a gap in the log. Every node would then try to fill it.
   - Once any site has been written off, the old run's answers are ignored. The alert would wait for the whole backfill.
   - A new run that is suspended, as for lack of room, suspends a program that was well.
   - To cancel means to plan and backfill again, which expired facts forbid.
3. **The same two runs, with their roles swapped.** Chosen. The new run is a *successor*: it lies in the slot that a change of priority uses, and feeds the same log, but the old run speaks for the program until the catalog swaps them.
   To cancel is to drop it. A successor that gathers is no special case: it only has a later start.

A lane became a priority and a generation. A twin, a feed and a lane of the answers are shown the fleet as their lane sees it, with that generation's shards, so recovery, copies, moves and expiry needed no new code.
A generation is named by the catalog's version and its count, and never used again. Two slots used in turn would have kept `Lane` an enum, but a node that slept through two reshardings would take an old checkpoint for a new one.

## The rules

| rule | else |
| --- | --- |
| Plan again, from the run's own text, schema, tables and stamps | two shards name their parts of a count alike, and equal parts count once |
| A successor takes over when two nodes have saved the progress that it starts from | nothing gives the answers before its start again (I8) |
| Both twins of every new shard must be level first | the one that is level dies, and the alert waits for the other's backfill |
| A successor from before a write-off is dropped | the two runs may have had different parts of the lost site's log |
| A write-off counts the generations that began before its round | new shards would open an old round again, and all progress would wait for their election |
| The old generation ends only when each new twin is good | the old twins may be the only ones to know how far a silent site had come |
| A suspended run moves without being evaluated | a resharding would resume every runaway, or never end |
| A restarted node does not wait for a lane that has only successors | its subscribers would wait for the backfill |

Each of the first six has a mutant. Any node may take any step. A node plans only if it has seen no new successor for 2 s times its place in the list, so mostly one does.
Threads end only with their node, so a generation leases them, and the next uses them again.

## What it cannot move

A run that reads all history, once a fact has expired, and one whose plan cannot be made again (open waits that it took over, or `min`, `hop` or `range` under formats 1 to 9).
A new version moves the second kind, and a program that only waits for each fact's own deadline. A resume makes one. The fleet does not do so unasked, since that changes `version` in the answers, can leave out rows that rest on expired facts,
and stops the program while it backfills.

## Measured

`lab/checks/campaigns/reshard_campaign.py` has 3 depots, 4 tally nodes and 12 s of facts. These are its three whole runs, on a shared machine of 32 cores at loads of 20 to 50. No answer differed from the model.
Each cell has the critical alert's median and longest wait in ms, without the 15 s after the kill of a depot's node.

| seed | scans a second | programs | kills | on 2 shards | from 2 to 8 | towards 3 and back | from 8 to 4 | on 4 shards |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 1,500 | 7 | 5 | 44, 84 | 45, 130 | 37, 87 | 22, 37 | 25, 37 |
| 2 | 3,000 | 12 | 3 | 33, 84 | 31, 137 | 37, 62 | 73, 467 | 121, 336 |
| 3 | 3,000 | 12 | 3 | 117, 271 | 77, 355 | 16, 55 | 17, 77 | 14, 151 |

With 3,011 programs: `bench --seed 29 --analysts 3000 --depots-named 600 --depots 8 --tallies 4 --attach 2 --shards 2 --rate 56 --seconds 200`, over 9.8 million facts, and `reshard 4` during the measured seconds.
One run, on the same machine at a load of about 90. The 508 sampled answers were right.

| | |
| --- | ---: |
| the first deploy of all programs, until all were live | 57 s |
| the resharding, until the old shards were gone | 62 s |
| close to progress of `missing`, the median and the longest of 200 closes | 26 and 134 ms |
| the same for the analysts' programs, which share their cores with the backfill | 103 and 2,390 ms |
| the tally nodes' disks: before, at most, after | 775, 1,297 and 753 MiB |

One node planned about 80 programs a second, which was the limit for the last 2,300.

## Wrong guesses

- We expected the simulator to find faults in the takeover. Its first 420 seeds found none. Three stood still behind a change of priority that waits for a program's first progress once a depot has closed ahead, which the status now says.
- Of 200 more, one found [an older fault](bugs/a-row-of-an-overridden-version-came-from-a-peer.md) in the copying of answers.
- We took any count to show a stale plan. A plan for one shard is right on three, and so was a plan for three on two. The mutant needed a plan for two on four, and counts of one.
- The takeover first had that same rule, and so would never have moved a program without a progress in a fleet where any depot had ever had a holiday. It now asks whether those depots are on.
