# An overloaded twin slows the pack

## The problem
In the first run of 3,000 programs at 600 depots, one twin fell behind and never came back. It was still at a full core a minute after
the load had ended, with 4.7 million tuples waiting. A twin [held](slow-lanes-are-places-in-the-log.md) every program that had been busy for a second,
and on a busy twin that is hundreds. Each became a stray with private tuples and a line in every seal, which was more work than before.

A later check found a second fault. A twin that caught up after a restart suspended `reached` for memory, with the disk nearly empty.
Tuples that wait in an engine cannot spill, and they were charged to the program.

## The options (reasoned, not measured)
- *Hold at most a few.* Then nothing bounds the backlog of the rest.
- *Hold by share of the thread.* The slow lane gives a heavy program a small share just when the twin is busy.
- *Refuse messages when there is no room.* Each depot would send its whole window again in every round.
- **Tell the two cases apart** (`Triage`), and use the flows' credit for the twin as a whole. Chosen.

## What we did
- A program that is behind is held if it stands out: half a second of its own work without a rest, or a quarter of the whole backlog, or a
  second without rest while at most three others are behind. A runaway and a lone backfill count as that. In a catch-up it takes five seconds of work.
- When the others have a million tuples waiting, or fewer on a small heap, the depots get no credit until each of them has rested once.
  Waiting for rest, and not for a low mark, keeps an ordinary program from ever looking heavy. What is already on its way waits packed (`Lobby`).
- Waiting tuples have a fifth of the heap beside the quota. Only what does not fit there is charged.
- Half of each turn goes to the oldest programs that have work. Nothing marks `missing` as the main job, but it is deployed first.
- A program that keeps 512 MiB more than its input accounts for is suspended. A runaway used to grow until the node's quota was full.

**A stall that a test found.** A long tuple counted as backlog even when a sieve had taken it and the program slept on. So the twin waited for a rest that
had already come, and never gave credit again. `SpillTest` showed it once the limit followed the size of the heap.

## Measured
`checks/run.py backlog`, which failed on the second fault, now passes.

`bench --depots 12 --analysts 3000 --attach 2 --incident pause:t1@10+5 --incident kill:t0@25+5`, before `Lobby`, on a shared machine
of 32 cores. One run each. Every answer was right. With so few depots, a program about one depot sees 50 times its usual traffic.

| shards, facts a second | the machine's load | wait of `missing`: p50, p99 | |
| --- | --- | --- | --- |
| 4, 3,000 | 50 to 100 | 69, 218 ms | the paused twins had caught up within 2 s, and the killed ones 11 s after they had read their checkpoints |
| 4, 3,000 | 200 | 133, 9,306 ms | we did not find the cause of that tail |
| 1, 11,112 | 80 | 68, 76 s | more than one thread could do. It finished when the load ended |

The last row is the price: when the twin cannot keep up, `missing` is as late as everyone.

With `--analysts 1000 --shards 2 --rate 3000 --seconds 40 --intruder KIND@20`, one run each at a load of 55 to 75, a new program was live within 290 ms (24 of them).
A p99 over so few closes is about the worst one.

| intruder | p99 of `missing`: before, during | of the analysts | |
| --- | --- | --- | --- |
| runaway | 55, 61 ms | 84, 95 ms | suspended at 512 MiB, after 9.5 s |
| product | 82, 124 ms | 117, 127 ms | not suspended within 19.5 s |
| regex | 478, 59 ms | 459, 101 ms | not suspended within 19.5 s; the machine stalled before it |
| backfill | 49, 74 ms | 72, 78 ms | done in 0.2 s, so it says little |

## A halt that was the driver's fault
A driver that [stood in for the depots](a-cut-wakes-only-whom-it-can-move.md#the-measurement) made nodes halt on "no answer comes after the progress that covers it".
It gave each program its own sample of the facts. A sieve pools its members' tuples, and each twin chooses when a program joins. So the twins
would count different things, and the slower one's count would be a new answer. That predicts no halt with one twin, and none with equal samples.

| 3,000 programs | runs that halted |
| --- | --- |
| as it was | 1 of 1, after 3 of 3 earlier |
| the same samples, and one tally node | 0 of 1 |
| two tally nodes, and one sample for all programs from their `since` on | 0 of 2 |

Real depots owe equal tuples for equal extracts, and no run of `bench` has halted so. We removed the driver.

## Deploying
3,000 programs took 50 to 80 s. A profile of the node that takes them showed no one cause. It planned each program three times, and each change
of the catalog walked all programs on its first thread, for the answers, for their total size and for the difference. It now plans twice, and the first two
walks are cheaper. Deploying took 33 to 43 s in the runs above, against 42 s in one before, so we cannot claim a gain. Each change still costs by the number of programs.
After a restart, three more threads share the compiling.
