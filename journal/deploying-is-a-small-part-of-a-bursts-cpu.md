# Deploying is a small part of a burst's CPU, so we left its path as it is

Deploying 3,011 programs takes 37 to 44 s of the 114 to 135 s in which [a tenth of the facts goes live](a-row-keeps-a-sketch-of-its-next-row.md#a-tenth-of-the-target), and 31 to 43 s [at the full size](where-the-time-goes-at-the-full-size.md). The floor is about 1 s.
We looked for work that is done twice or for nothing. The sources are profiles of all nodes in `bench --seed 7 --depots 4 --rate 5 --analysts 3000 --depots-named 600 --shards 2`, one with `--spares 1`, and the threads' times of the two full-size runs.
The small runs were on an overloaded machine, so only their shares count.

## Tally nodes

| in the first part of a burst | % of their samples |
| --- | ---: |
| the JVM's two compilers | 40 |
| planning | 23 |
| the twins, of which making engines is a third | 10 |
| the first thread: catalog, calls and subscriptions | 8 |
| the look-back of a change, for the reply | 2 |

A program is planned at one node, 1.35 times on average, and decoded once at each of the others, which is under 1%. Placing its steps is about a third of planning, and the rest is spread over all other passes.
At the full size no thread was full. The first threads ran 33% to 59% of the time and queued for up to 29%, and the planning threads ran about 30%.
So the rate is the benchmark's 64 calls under way, over the 0.7 to 0.9 s that each takes: two reads of the catalog, a write, two syncs of the audit log, and a dozen turns of busy threads. We did not time those one by one.

**At a tenth, planning and the compilers are 220 of 2,570 CPU-s.** All cores are busy there, so deploying at no cost would save about 7 s.

## Depots

An owner spends about 7% of a burst's CPU on taking and starting programs, and the rest on their histories and on compiling. A replica with no spare spends a tenth of what its owner does.
With spares, a replica stands by: it starts all programs and derives the depots' state. And all three nodes build the index of symbols, at 0.7 µs a fact, which was the largest part at a node that did not lead.

**That is what the full size suffered from.** Its depots' machines ran 49 nodes on eight cores. They were full from 15 to 45 s and from 60 to 115 s after the first deploy, with replicas as busy as owners.
Meanwhile 1,400 pairs changed. Each new replica began to read its log again, and each new owner its passes. Twins keep the depots level, so rows came at full speed only from 120 s on.

| cure | why not |
| --- | --- |
| A replica waits some minutes before it catches up | It helps only where sites share machines. On its own machine the CPU is free, and a failover would find it unready |
| Its history is read on threads of the lowest priority | A thread's priority cannot be raised when it takes over, so it needs a second set of workers. This is the one to try |
| Plans are kept by their shape | The start and the constants differ each time, and both change the needs |
