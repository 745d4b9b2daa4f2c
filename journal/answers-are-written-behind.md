# Answers are written behind, and mostly not looked up

## The problem
For each answer a node asked RocksDB whether it had it, wrote three keys, and then read the answer back for
each subscriber, all before the subscriber heard. On separate machines, at 19,000 answers a second, the lookup alone
was 60% of the node's first thread. Each program also kept its last 4,096 identities as objects, which for
3,000 programs is over a gigabyte, by arithmetic. And a close gives 3,000 subscribers a `progress` event at once, each a
write to a socket, in front of the answers that follow from that close.

## What we did
- **A log's `Tail` stays in memory** until the quiet part of the second, and subscribers read it there. The `Clerk`
  writes all tails before it saves the places in the twins' outboxes, so a crash costs only a repeat (I4).
- **`Recent`** has the node's last identities exactly, in a few arrays. It catches the other twin's copy.
- **`Sightings`** are Bloom filters over the rest. They cannot grow for months, and a restart loses them. But most rows
  have a time in them, so a log remembers the latest time among the rows that it has forgotten, and any row
  with a later one is new. That holds for any function of the row, so no analysis has to be right.
- **The `Usher`** wakes 20 subscribers a millisecond, those with answers first. A program passes that queue
  once for each 8 answers, so `missing` does without being named, and no write is wasted on one answer.
- **Milestones.** A log notes its progress every 2,048 answers, so a long replay has `progress` events on its way.

## Options that we only reasoned about
- *No lookup for an answer stamped above the progress.* Wrong: two twins, or two shards, can derive one row with different stamps.
- *Hashes in place of identities.* A collision would lose an answer without a trace.
- *Many answers to a key.* Over thousands of programs a write has few answers of each, and expiry goes by the single answer.

## The measurement
With [a driver that we have since removed](a-cut-wakes-only-whom-it-can-move.md#the-measurement), and 1,000 programs: each program has a subscriber, and answers every scan that it sees. One run each, on a
shared machine with a load of 60 to 80 on 32 cores. The cores are those of a whole node, with two twins, and with the JIT still at work.

| | answers a second | cores | wait of `missing`: p50, p99 |
| --- | --- | --- | --- |
| before, 200 lots | the same as below were offered | it fell behind, and the run did not end | |
| after, 200 lots | 37,738 | 1.38 | 85, 157 ms |
| after, 75 lots | 97,088 | 2.39 | 672, 1,097 ms |

So on that machine 100,000 a second are carried, but the node's first thread is full and the wait is lost. At first that run fell
further and further behind. Once one twin lagged by more than `Recent` remembers, each of its copies was looked up: a log checked
2,048 answers below each step of its progress, and among 1,000 logs that is all of them. The 2,048 are now for a node and a second.

## A correction: what a subscriber reads is written first
"A crash costs only a repeat" assumed that the depots' logs are still there. `OldCopyIT` failed now and then because they need not be: it stops every process
within a second of an answer, and puts a site back to an old copy. The answer had been delivered, no node had written it, and nothing could derive it again.

| option | why not |
| --- | --- |
| Save when told to stop | `down` kills, and a crash would still lose it |
| Sync before delivery | a sync on the path of every answer, against a failure that needs an old copy and a power cut of every tally node in the same second |
| **Write before delivery, and sync behind** | chosen. It costs one write for each program that has new answers and a subscriber. We did not measure that by itself |

## What is left
Answers, sockets and HTTP share one thread, so a flood of answers delays seals too.

A relation with no time column, such as `reached`, is looked up on disk again after a restart, or once the node's
64 MiB of filters (some 30 million rows) are full. Its filters could be rebuilt by a scan.
