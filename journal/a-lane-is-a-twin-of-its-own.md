# A lane is a twin of its own

**Problem.** All programs shared one flow from each depot and one thread on each shard. At 27,780 facts a second, `missing` had a p99 wait of 189 ms alone
and a median of 124 s beside 100 near-copies of it. With a flow and a thread of its own, in a throwaway patch, it waited 177 ms.

## Options
1. **Priorities inside one twin.** One checkpoint and one copy of the rows. But a seal cannot take effect before its data, so flows and credit must be apart anyway,
   and a long step of any program still holds the thread. Reasoned about, not built.
2. **One writer of the arrangements, with cursors from lower lanes.** It saves the second copy of a stream's rows. It needs rows that are read on two threads,
   checkpoints that depend on each other, and a critical writer that takes the analysts' columns. Reasoned about, not built.
3. **A whole twin for each lane.** Chosen. A twin, and a depot's feed, is simply shown a fleet that has only its lane's programs (`Fleet.inLane`).
   Recovery, copying and expiry work unchanged, and the simulator passed at its first run with priorities drawn at random. The price is that two lanes that read one stream each keep its rows.

## Lanes with no programs
We first meant to start a lane's twins with its first program, and erase them with its last. But nodes see different versions of the catalog. One twin would erase its places
while another kept an outbox that starts beyond them, and that looks like a lost disk. So the twins always exist, and without programs they are dormant: they keep no flow from any depot, and repeat
a seal to their peers every ten seconds. A dormant twin is trivially caught up, so it stops counting as a good copy when it gets its first program that is not a question.

## A thread for each lane at a depot
[An earlier trial](a-hub-with-3000-programs.md#a-thread-for-the-feed) was dropped because expiry could delete an entry under a reader on another thread. A handshake before each deletion
would let a busy lane hold expiry up. Instead the reader notices that the log's start has moved (`LogFollower.Overtaken`), and its feed starts again as after a crash. That is rare, since facts expire only behind every reader.

## Changing a priority
The new lane evaluates the program afresh under a new id, and the old lane goes on until the new one has caught up. Both feed one answer log, which drops repeats.
The simulator found that a node's copy of the catalog refused the end of such a change, because a known id came with other bytes. It now compares runs.

## Measured
Real processes on one shared machine of 32 cores **at a load of 140 to 150**: 4 depots, 2 tally nodes, 27 million facts stored and 300 a second, closing by their own clocks.
Each row is one run of 60 s with about 250 answers, so a p99 is nearly the maximum. The first two ran side by side. The sampled answers were all right.

| `missing` | p50 ms | p99 ms |
| --- | ---: | ---: |
| critical, alone | 26 | 92 |
| critical, beside 100 near-copies that backfill a day, a self-join over the whole log, and a runaway | 26 | 77 |
| normal, for 30 s before a backfill | 22 | 33 |
| normal, during that backfill of 20 s | 50 | 101 |

So the critical lane holds, within the machine's noise. **The target for the normal lane, at most half as much again, is missed.** We suspect the rows of the new arrangement, which come on the live flow, but did not profile it.

In an earlier run, at a load of 87, the normal lane also delivered 14,000 to 115,000 answers a second. `missing` then had a median of 17 ms, and its slowest answer took 179 ms.
Taking an answer from both twins, storing it and writing it to one subscriber cost the node's first thread 5 to 8 µs, and RocksDB's threads about as much again or more. That is for answers in bulk. We did not change the work for each answer.
