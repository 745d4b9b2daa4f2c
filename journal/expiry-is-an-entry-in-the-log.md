# Expiry is an entry in the log

## The problem
I8 lets a fact go only when its effects are durable on two nodes. Three things stood in the way. A program may be
accepted while the facts that it asks for are going. The state of a depot's own joins was on the owner's disk alone.
And every recovery began with "fetch from position 0". All options below were reasoned; only the chosen ones were built.

## The race with a new program
- **Ask every depot before accepting.** One depot that is cut off would stop all analysts.
- **Accept, and suspend the program if a depot finds a hole.** Safe, but 201 would mean nothing.
- **A floor in the catalog.** Chosen. A depot has the catalog raise `expiredThrough` before it drops anything, and the
  catalog refuses a `since` at or below it. Raft orders the two. A depot that has not heard of a program has not heard of
  any later floor either, so the program needs nothing that it drops. The floor moves in sixteenths of the retention.

The depot does not rest on that alone. It checks each program's `since` against its own log whenever a flow opens.

## State that is derived at the depot
- **Run the parts on the replica too.** Twice the CPU at 600 depots, and a refilled member would still need a copy.
- **A protocol that copies checkpoints.** It would have to agree with reconciling, fencing and warm spares.
- **Write the state into the log.** Chosen. "Committed" already means "on both disks", and every kind of catching up
  already carries entries. A state has to be no older than the log's start, so one is written about once in each
  retention, not at each step. The price: a member that has never led replays up to a retention of log from there.

The expiry is an entry too. It acts when it is committed, so all copies start at the same position, and a crash has nothing to finish.

## How a twin says what it has saved
A depot asks, with a fresh number, and only when it has something to drop. Putting the position in every
acknowledgement would cost bytes in fleets that never expire anything, and an old one could speak for a disk that is gone.

## A fact from the year 2099
We first planned to drop only a prefix in which every fact is old. The simulator's own probes have a clock of 2^50, and
showed before any code ran that one scanner with a wrong clock would stop expiry for good. So up to 256 KiB of facts that are not
closed yet are **carried** to the end of the log. Only those: a closed fact must stay in front of its close, and it comes of age within one retention anyway.

It was the costliest decision, because what follows from a carried fact moves to another position. Caches of repeats are
dropped, a young program that had filed something at the old position starts again, and a member that was not leading
then discards its checkpoints.

## Suspended programs
Resuming evaluates a program afresh. If a suspended program pinned its facts, one analyst's mistake would fill 1,200
disks. So it pins nothing, and once its facts have gone, resuming gets 422. That is a real loss for a long-lived program.

## The retry of an expired fact
The index goes with the facts, so the depot cannot tell a retry from a late fact. An ack might be a lie. With `late=keep` it would be
stored a second time, as late. It gets 409 in both cases, and the reply says why.

## Measured
On a shared and overloaded machine, one run each.

`bench --depots 2 --programs missing,no_deliveries --rate 6000 --speed 14400 --seconds 180 --watch 15 --up=--retain=2d --up=--retain-answers=999d`
plays 30 days, with 1.1 million facts. All 12,766 answers were right both times. These are the four depot nodes' disks together, in MiB:

| day | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| compaction left to RocksDB while it is busy | 32 | 24 | 59 | 51 | 86 | 71 |
| an expired range is compacted within 5 s | 9 | 8 | 7 | 6 | 6 | 9 |

We had assumed that a busy store would give the room back by itself. Within this run it did not. Asking for it raised the depots' CPU from 0.14 to 0.19 cores,
at a pace where something expires every few seconds. Their heaps stayed between 49 and 66 MiB together.

In the simulator, 1,000 seeds shortened a log 2,874 times, carried facts 294 times and logged 1,568 states. An earlier 2,400 had two failures, both of the
new scenario itself: its operator waited so long after a refusal that its next `since` had expired too. It now asks again at once.
