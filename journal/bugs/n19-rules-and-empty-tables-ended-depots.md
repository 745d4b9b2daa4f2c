# N19: rules and emptied tables ended depots

**Found by** the review of 08e68a77 for N19, at the twins. Who found these four ways at a depot is not on record; three relatives were found by reading.

An analyst's programs ended a depot's owner with 128 MiB of heap in four ways. Each was seen on real processes before its fix, and not after.

| programs | cause | fix |
| --- | --- | --- |
| 500 ordinary negations within a depot, over 3,000 facts | Up to 2 MiB of each program's emptied pages were free, and the arrays of its small tables were never counted. An engine that weighed 16 KiB took 400 | Small arrays count. All programs share one allowance for unused room, and the rest is weighed. An empty queue gives its array back |
| 29 with 9,000 facts each in the source | A query with no level weighed a fifth of its size, and a comparison or a column nothing | They are weighed. The first 128 KiB of each engine's rules come from a second shared allowance |
| 20 with 100 outputs that each look a fact up in a derived list | An extract's engine was weighed before it had worked that list out | It is weighed after each fact. Without room, its readers evaluate it on their own quotas |
| 30 that read a table of 300,000 rows | A stopped program no longer counted, but kept its engines until its turn, even one that it was refused, while others made theirs | It is dropped at the start and end of each turn. Its lone engines and their pages go before any other is made |

Three relatives were found by reading, and each has a test:

- State that a depot restored from a checkpoint was not weighed until it next worked, so each restart let sleeping programs take a further quota.
- A depot's guards were not weighed. With 250 values for each of 300 rules they take over a MiB for one program.
- When a higher lane took a lower one's room, its thread changed that lane's list of waking programs without a lock. It now only queues the program.

**Test.** `KennelTest`, `DepotRoomTest`, `WeightOfRulesTest` and `ExtractorTest`.

**Cost.** Each allowance is 5% of the heap. A node with thousands of programs now finds its quota used sooner, and suspends some where it used to come near to ending. A program with large rules shows more `state_bytes`.

## Attempts to break it

These ended no node, with 128 MiB at the depots and 256 at the tally nodes, and a restart of one of each in the middle: large constant and computed patterns, 150 time zones in a program, ranges of 200,000 symbols,
rows of 600 columns, symbols of 60 KB as parcels and as keys, 1,200 arrangements, 200,000 short windows, chains of 30 negations, 5,000 nested containers, a backlog of 400,000 facts, 1,500 subscribers that read nothing, 400 programs with long answers, and three lanes that each took the quota in turn.

Ordinary use suspended nothing after the change: 3,011 of the benchmark's programs on two depots with three hours of history and tally heaps of 1 GiB, `spill --seed 42`, and `backlog --seed 51`, once each.
By reading, no table or filter is dropped without taking its small array off the count. The prompt freeing of a stopped program's engines now has a test in `DepotRoomTest`, and a mutant. [A wide batch](p8-a-wide-batch-suspended-its-readers.md) was a further bug.
