# Answers are stored in blocks, indexed later, and encoded once

**Problem.** With 745 alerts a close, 27 ms lay between the last seal and the subscriber, against a floor of about 4. And 200,000 alerts at once took 29 s to reach 100 subscribers, since one thread read and encoded each answer for each of them.

All figures here are from eight cores of a machine whose load was 45 to 130. So trust the CPU times. Model-written drivers took them.

## Blocks

A subscriber waited for two keys an answer: its position and its identity.

| option | verdict |
| --- | --- |
| A journal record beside those keys, deleted when they are written | a trial gained 2.5 ms. It writes everything twice, and it never replayed the record after a crash |
| **The record is the store:** blocks of 4 KiB, under the last position in each | chosen. Only the identities come later, and a start indexes what lies after the count in the log's length |
| Blocks of 16 KiB | not built: a search by first column reads a whole block for each answer |

An old store needs no migration, since a key with one answer reads as a block of one. A start indexes at most about 100,000 answers.
The index is now written 512 answers in a step. Before, a step took one log's whole backlog of up to 100,000.

**Cost.** Expiry rewrites a block where it deleted a key. Neither that nor the gain of blocks alone was timed.
**A trap.** States as outputs read the identities as their table. So `AnswerLog.save` and `stillHolds` index first.

## Encoded once

An event's `id` depends on what its subscriber has been told, so the text of an answer is not the same for all. But subscribers who have had the same progress get equal cursors.
`Stretches` keeps what was read for two seconds, within a 32nd of the heap, and the events and their text for each such view. Reads end at multiples of their size, so readers fall into step. A log with one subscriber keeps nothing.
The text is made while the sync is under way. A subscriber with a filter still encodes its own.

```sh
lab/bench/alert_storm.py 200000 25 copy     # 25 at one node, as 100 are at four
```

| three runs each, in turn | before (385e15e8a) | after, with all of this entry |
| --- | --- | --- |
| CPU on the node's event loops, s | 20.0, 17.7, 15.4 | 2.7, 2.6, 3.0 |
| close to the last subscriber's progress, s | 28.0, 26.0, 21.0 | 9.0, 7.7, 9.6 |
| copying those 7.8 MB to an emptied node, s | 1.19, 1.19, 1.15 | 1.01, 0.78, 0.92 |

Each subscriber got every alert. **The target of 3 s is not shown.** The 25 readers, which take 1.6 GB, shared the busy cores with the fleet.
In a profile, a third of the loop's samples were in `writev`, a sixth in indexing and a tenth in encoding. The twin's thread took another 2.6 s, with a cold compiler.
We did not give each lane's log and subscribers their own threads. With one shard, the twin is probably the next limit.

## The twin's turn

After a close a twin sifts ahead for some 10 ms, in turns of 3. A trace showed the request for values waiting for the end of one turn, and the values for two more.

| option | verdict |
| --- | --- |
| The critical lane does no work for 25 ms while values are asked for (a trial) | that also stops programs which have yet to finish the close |
| **For 100 ms after a close, a critical program that has finished it ends the turn.** Values leave as they come | chosen |

Ranges now fall due at least half their spread early, so a close that steps by minutes sifts nothing for itself.
And an answer waits only for the sync of the tuples that came before it was derived, and no longer for those that came while its values were on their way.

**These three are not measured.** Two traced runs on the busy machine, of the start and of blocks with shared text, had medians of 33 and 40 ms from the last seal to progress, which was noise: single syncs took up to 88 ms.
Six runs on a quiet machine gave nothing, because their driver ran three fleets at once, printed only at its end, and was stopped at 135 s. So the median against Flink's 17 ms is not known.

## Copying is far from 100 MB/s

A borrower now asks for the next piece while it takes one. That gave 8 to 10 MB/s, from 6.6. The borrower's loop is the limit, at about 3.5 µs for an answer of 39 bytes, which includes one key in RocksDB. The target allows 0.4 µs, so it needs no key for each copied answer.

The design that was [built later](copied-answers-are-indexed-from-the-newest-back.md): write the blocks only, and index them in the background from the newest back, keeping the greatest date among the rest. A new row with a later date needs no index. Any other makes its lane wait until the index is whole, as it waits for the copy today.
