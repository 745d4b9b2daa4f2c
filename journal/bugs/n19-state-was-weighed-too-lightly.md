# N19: state was counted at a fraction of its heap

**Found by** the review of 08e68a77.

Each of these ended both twins with an `OutOfMemoryError`, and nobody was suspended first.

| how it showed | cause | fix |
| --- | --- | --- |
| Containers that are scanned daily filled the heap after some months | A key got an index at its 128th row ever, however few were left, and the index was weighed by its rows | An index is built only for a key that has many rows now, is given up when few are left, and is weighed by its leaves |
| Rows that had passed two negations filled it | A need of several parts stayed an object, weighed at 32 bytes | Each part is a word in a page. What does not fit is weighed by its parts and names |
| Deadlines that lay 25 days apart filled it | Such rows share no run, so runs were too short to be stowed, and were not weighed | A heap keeps eight runs open, and every run is weighed as it is |

A cursor's ranges and the kinds of needs are now weighed too, and a table gives back its queue when that is empty.
A large table no longer admits rows in batches if each searches for its depots, since the batch could not pause and got the program suspended.

**Test.** `TrueWeightTest`, `ArrangedWeightTest` and `LargeGroupTest`.

**Cost.** The same state weighs somewhat more, so it spills sooner. Needs are packed from a table's 256th row on, and not its 8,192nd.

## Attempts to break it

We compared the weight of eleven programs with the heap that they took, at 200,000 facts: counts, medians, sliding windows, groups of depots, states and long strings. While they grew, the heap was at most 8% more.

Once a close had let them forget their rows, it was up to four times their weight. An engine keeps many of the pages that it has emptied, and those counted only if some of its pages were on disk. So at a depot, programs that grew and shrank in turn could fill the heap.
Such pages now count, beyond 2 MiB for each program (`KennelTest`). That leaves the other programs of a depot less room than before, though no less than they really had.
