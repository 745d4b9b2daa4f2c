# Five more runs at the full size: the limit is now the twin's one thread, and then its room

[The first runs](what-the-full-size-showed.md) left only `missing` live. We then loaded the full fleet again, kept it, and ran each new build on it with all 3,011 programs.
Each run showed one limit that no smaller test had. The shares are of one thread, from 12 s of Java Flight Recorder samples, a few minutes after the deploys.

| build | what happened | the limit | what we changed |
| --- | --- | --- | --- |
| fdd13b78 | every tally node halted after 100 s | an index past the end in the new grouping of programs, which the simulator's small cohorts never reached | the bound, and a test of every grouping |
| its fix, restarted in mid-backfill | no progress, and 503 even for `DELETE` | the twin spent half of its time weighing programs and pacing rows; the hub gave 94% to programs' own engines | both are cheap now; programs can be managed while a lane catches up |
| d48028a9 | 1,123 live after 13 minutes | rows were appended ahead of everything, so a cohort that was 4 hours behind gained 0.2 in 150 s; reports took 80% of each node's first thread | rows and cohorts take turns; statements are spaced by their size |
| a4c9b6d3 | stopped after about five minutes | it had a defect that could halt a tally node, found meanwhile at 12 depots | |
| 12925354 | 1,803 live after 10 minutes, then out of room after 30 | see below | nothing yet |

## The last run

**The 1,208 programs that read history through an arrangement, or read all of it, never became live.** Some of them read everything, so each normal twin had to take all 51 hours of its scans and dispatches,
and two shards all the packings too. That went at 2 hours of history a minute, with the twin's thread 95% busy and most of the node's other cores idle.
Appending was 36% to 48% of it. About a quarter of that went to testing each row against the keys that some 200 programs watch.

**With 7 hours to go, the nodes ran out of room:** 15 GiB for the lane's arrangements, and half of the free disk on machines that have 32 GiB of it. 285 programs were suspended in five minutes.
Worse, **the whole normal lane then stood still**, also its programs with no state, until we ended the run six minutes later. On the shard that we looked at, 80% of the thread went to dropping rows
whose keys were on disk. The critical lane went on, with a p99 of about half a second.

**The hub was the second limit.** Its thread for the lane was 90% to 98% busy, mostly with extracts for cohorts. We think that the eight twins' passes were too far apart to be shared, and that
members which name the hub made each pass slow, but we did not count them. `moved_while_held`, which needs only the few customs facts, shared such a pass and gained 16 hours in 35 minutes.
The six copies of `skipped_step` did not move at all, and we do not know why.

## Wrong guesses

- We added up the programs' costs in one process, with few facts, and took memory for solved once the programs kept nothing of their own. The sum left out how large the shared arrangements get when a few programs read all history.
- We expected to have half an hour of steady state to measure. A smaller run with the real density would have shown the lack of room for a twentieth of the cost.
- Before the deploys, the estimates accepted every program, each judged alone. They should have refused those that could not fit together.

## What we would do next

1. When room runs out, keep the live programs going, and let go of a whole arrangement without visiting its rows.
2. Append on other cores. The node has them, and the order of rows within an arrangement is all that must be kept. More shards on the same nodes would do the same, and we did not try that.
3. Give history that only a few narrow programs search to the depots' logs, which can now be searched by key, in place of an arrangement of everything.
4. Form cohorts by the streams that their members read, and test all watched keys with one filter.
