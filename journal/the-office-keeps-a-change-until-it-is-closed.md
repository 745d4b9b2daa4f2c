# The office keeps a change until it is closed, and works out snapshots itself

Independent, model-written tests of the office found some twenty ways to get a wrong row from a reference: [W63](bugs/w63-a-snapshot-was-not-one-change.md), [D37](bugs/d37-a-retry-undid-a-later-change.md), [D38](bugs/d38-a-change-feed-could-not-keep-a-reference.md) and [N63](bugs/n63-a-python-snapshot-stopped-the-readers.md).
Most had one of three causes. A row went to the readers at once, and could not be taken back. Three clients each worked out a snapshot's difference. And a line was known by its place in a request.

## A later change takes the place of an open one

A key has a row dated midnight, and is deleted at noon. The deletion has to win.

| option | why not, or why |
| --- | --- |
| Stamp the deletion after that row | It is put off for as long as the row is ahead |
| Write the deletion at noon, and again 1 ms after midnight | The row holds for that millisecond, which is just the one that `@ w + 1` reads. We use this only for rows that an older build has sent already |
| Break ties between two rows in the engine | Stored plans have the old rule, and so has each part that runs at the office |
| Refuse the deletion | A nightly snapshot would fail for any row that is a few seconds old |
| Close through a snapshot's time as it is stored | A corrected snapshot then comes 1 ms later, and a row that is dated at that time is late |
| **Give the readers a row only when it is closed** | No reader could use it earlier, and nothing is ever retracted |

A change is first an `Entry.OpenChanges`, which only the office's index sees. A close that covers some writes an `Entry.Freeze`, then those rows as facts, a page at a time, and then the close that counts them.
The freeze is the promise, so the caller has its reply at once, and a new owner finishes the rest from the log. A purge writes the open changes again, as it does the kept rows.

## A snapshot is staged outside the log

| option | why not, or why |
| --- | --- |
| Keep the difference in the clients, and have each batch name its claim | The same logic three times, and a client that dies still stops the readers |
| Stage the whole file in the log | The log grows by the table each night, though little changes |
| Keep the keys that were seen in the owner's heap | 16 bytes or more for each of ten million keys |
| Sorted runs and a merge of our own | Probably quicker than the store, but more code. Not built |
| **Stage it in the owner's store, by key** | The store sorts it, so a key's two rows are neighbours, and the difference is one pass beside the index |

A new owner lacks the staged rows, says so, and the client sends them again. A note among the sources' says which snapshot began last and what it did, so none is stored twice, or after a later one.
Closes are held only while the difference is written. If the owner ends just then, its claim stays until a snapshot is whole. The client's own retry is one.

## A line is known by what it says

Each request leaves a receipt with a hash of each line, dated ones too, since those can now be superseded. The mark used to be in the row, and would have gone with it.
Hashes alone cannot tell `gold, basic, gold` in three parts from a repeat of the first. So a sender that gives `Idempotency-Offset`, as the Java client does, is also judged by its lines' places.

## Kafka

We first meant to give each record a receipt. But receipts expire, oldest first. A source that went back past them would apply an old row, and then skip its tombstone as a repeat. An operator's reset would do the same.
So the source finds the first new record itself: the end of the leader epoch of the latest record whose checksum still matches. Its trail now also has the first record of each of the last four epochs, so an epoch that a restored Kafka gives out again does not mislead it.
If a partition is rewritten within one epoch, nothing tells the records apart, and [the source stops](bugs/a-references-source-read-changes-twice.md).

## Wrong guesses

- We listed a reference's changes from the index, by key. `StoredFleetsIT` showed that this reordered the listing of a stored fleet. It reads the log again, and then the open changes.
- To see whether a key's last row has a date, we first read all its history, for each of a source's records. It is a binary search now.
- A model-written attack found three more. A row that came again after its tombstone was taken for a repeat, and our model had the same mistake. The row that ends an older build's row undid a later dated change. And a snapshot that was being stored was told that it had been taken over.
- We told a source that may have missed tombstones to empty the reference and read its topic again. Dated records are older than those deletions, so it stayed empty. The advice is now a snapshot of the table.
- We answered "send the rows again" with 412. The clients take a 412 after a try with no reply for somebody else's change, which is just when a new owner says it. It is 410.

## What it costs

A change is in the log twice, and an undated line that is superseded is no longer listed. A large change reaches the readers after its close, and not while it is sent.

Seconds for a snapshot of two columns in random order, on a wall clock, with 256 MB of heap at the office. One run each, on four cores for the whole fleet and the client, with a load of 35 to 48 on the machine's 32.
In brackets: until the reference was closed past that moment, which includes the allowance of 5 s.

| keys | changed | the command, before | after | Python, before | after |
| --- | --- | --- | --- | --- | --- |
| 100 | first | 1.8 | 1.5 | 0.15 | 0.04 |
| 100 | 1% | 1.7 | 1.3 | 0.08 | 0.05 |
| 100 | all | 1.7 | 1.3 | 0.13 | 0.04 |
| 1,000,000 | first | 24.7 (30) | 14.3 (21) | 26.9 (34) | 14.8 (21) |
| 1,000,000 | 1% | 8.6 (16) | 8.0 (14) | 16.1 (22) | 8.4 (16) |
| 1,000,000 | all | 62.4 (69) | 14.5 (24) | 70.2 (77) | 13.7 (48) |

Lines through Python, one run each at a load of 28: 200,000 undated ones took 4.7 s before and 5.5 s after, and as many dated ones 4.5 s and 5.0 s. The median of single lines was 7 and 11 ms undated, and 9 and 8 ms dated.

The whole file now crosses the line to the office, where the whole listing used to cross it the other way.
