# A program's backlog waits in the store

**Problem.** A burst of 40 hours of facts suspended a program whose window of one hour fitted many times over. Its engine was handed every row up to the head of the store, however far that lay past the closes that it had worked through.
A row costs about 25 bytes of disk in the store, and about 100 of heap in an engine. Three things put rows that far ahead:

- A first stage is faster than a later one, whose queue then holds the whole burst.
- In a backfill the hub is slower than the other depots, and nothing can be forgotten until it has closed.
- Segments mix the clocks of those depots, and a segment was sifted whole.

| option | why not, or why |
| --- | --- |
| Stop the depots, as for extracts | The rows are shared, so one large program would hold up 3,000 others |
| Never read past the slowest close | Monotone answers would wait for a silent depot, against I5 |
| A fixed lead of two minutes when memory is short | 1,500 round trips between stages for 50 hours, and as many scans of a mixed segment. State would first fill the disk |
| A lead that adapts to the rows that are handed over | It would slow a selection that keeps nothing |
| **A lead that adapts to the program's growth** | Chosen. It works like a congestion window, and costs a small program nothing |

A program reads freely until it has grown, or sent to later stages, a 32nd of its lane's free memory. It then gets a lead of six hours over its *base*, which is quartered whenever that allowance is used up again, and doubled after a cheap round.
The base is the least close that its last stage lags at, or that a depot which is sending its past has reached. A silent depot counts only when there is no room left, and a silent shard for a minute.

A program that is held back rests, so it can be saved. But it has finished only a part of its cut, so it neither sleeps through cuts nor counts as drained.

## A wrong proof

A part of a cut was the cut, lowered to just below the next row. That is useless if the engine has already settled a cut with one depot far ahead, since it forgets only along growing cuts. So we kept each depot at its settled close at least, and argued by induction that no row is left under that.

`ArrangementsTest` found a wrong count at its 30th seed. A candidate waits for *another* stream. If that one was settled far ahead, the candidate falls due as soon as its own stream is closed, a whole delay earlier than its cursor says.
Such a part now stays below the row's own clock. A mutant and a randomized test under rising ceilings hold that.

## What it gains and costs

The burst (20 million facts, a heap of 512 MiB, real processes) now catches up with all 8,000 counts right. That is one run, on an overloaded machine. `BacklogTest` has the silent depot, the restart and the mixed segments.
We did not measure what the rounds cost a large backfill. Each scans again the segments that hold rows from both sides of the ceiling, and a program with several stages needs a round trip between shards for each.

A twin that is much slower than its partner can still be flooded by other shards, which go by the faster of the two.
