# A twin must not stop its node, nor its twin

## The problem
At the baseline the wait of `missing` at 600 depots was 109 ms at p50 and 324 ms at p99, while the
p99 of the closes themselves was 106 ms. A profile of a tally node showed one thread doing
everything, with 7.5% of its time in `Twin.save`: a checkpoint, in one piece. The other twin had the
answers during that pause, but the thread that would hand them to subscribers was the one saving.

## Three steps, each found by the run after the one before

**1. A thread for each twin, and twins that take turns to save.** Three alternating runs on a quiet
machine of 32 cores (`bench --depots 150 --speed 7200 --warmup 15 --seconds 22`; the candidate also
compresses what leaves depots):

| p99, ms | one thread | a thread for each twin |
| --- | --- | --- |
| fact to answer (`reached`) | 121, 112, 84 | 57, 47, 49 |
| wait of `missing` | 186, 167, 132 | 135, 141, 169 |

Streamed answers gained. **The main job did not**, beyond the noise, and on 600 depots its p99 was
still 279 ms. Our guess that checkpoints were its tail was wrong: the tail was the slowest depot's
close ([where a close spends its time](where-a-close-spends-its-time.md)). We had been reading the
p99 of all closes, when a fleet-wide answer waits for the slowest of 600. The benchmark now prints that.

**2. Saving one program at a time.** Taking turns is no help once the other twin is down, which is
just when it matters. A checkpoint need not be of one moment, because repeats are harmless: note
what the twin was given, save each program when it is next at rest, and note what was sent. A claim
is then older than the state, never newer. Noting the inputs last is a seeded bug that the simulator
catches.

**3. A returning twin must not flood the answers.** It sends seconds of answers that every node has,
and each cost a read of the disk on the thread that serves subscribers. An answer stamped at or below
the node's `progress` is there by definition. The first version looked up only one in 32 of those,
and the seeded bug "repeats are not dropped" then *survived* its test: the shortcut was swallowing
the wrong second count that the always-on check exists to find. Now the first 2,048 after each step
of progress are all checked, and only a flood is trusted. A lone twin also puts its checkpoint off,
for a minute at most.

600 depots on separate machines at 55,560 facts/s, subscribed at both nodes, with one twin paused and
then the other killed and restarted. One run each, so these are indications. The benchmark's client
improved between the first two, and the faults were longer after the first (7 and 8 s, not 4 and 3).

| | worst wait of `missing` | worst of any final answer | `reached` p99 / worst |
| --- | ---: | ---: | ---: |
| after step 1 | 359 | 365 | 791 / 935 |
| after step 2 | 360 | 396 | 549 / 705 |
| after step 3 | 189 | 240 | 134 / 540 |

Step 2 alone did not move the main job either. It stays because a pause is now bounded by the largest
program and not by their sum, which the next thousand programs will need.

## What is left
The worst streamed answer, 540 ms, came in a run whose worst ack was 418 ms. We suspect the hub, which
evaluates its log again for the returning twin on its only thread, but did not confirm it. One program's
save is still one pause, and at a full 24-hour window it would take seconds. ([Solved later](nothing-takes-as-long-as-the-state.md).)

The losers are `alternatives/one-thread-for-a-tally-node.patch` and `alternatives/save-a-twin-all-at-once.patch`.
