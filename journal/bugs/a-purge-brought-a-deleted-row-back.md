# A purge brought a deleted customer's row back

**Seen.** On real processes, with a retention of 20 s, a reader of `account{customer: "C1", tier: k} @ t` gave one false row among 6,745. It had a tier of a customer who had been deleted about one retention earlier.
That customer had changed more than once a second, and nodes had been down, which holds the purge back.

**Cause.** A read finds its row by the `max` of the key's clocks in one table, and then fetches it from another. That is right on any copy, but not on two copies at once.
For a key with over 96 changes, `SlidingFold` remembers the maxima of blocks of time, and reads only the edges afresh. After a purge the edge no longer had the deletion, while a remembered block still had an older change.
The two tables move to a purged copy one after the other, so for a moment the second still had that row.

The fleet's files were gone by then, so this cause was found by reading. `PurgedCopyTest` moves just the first table, and got four rows of the deleted customer.
Two trials on real processes then agreed. With 3 changes before each deletion, all 11,186 rows were right. With 150, four of 17,042 were false, also for a reader by key, and one program was suspended for an answer that came after its progress. They were not run again with the fix.

**Fix.** A reference's table counts its moves, and a `SlidingFold` that searches it forgets its blocks when that count changes. It costs one reading of each busy key for each purge.
Not using the blocks for references would have made each read of a busy key take all its changes.

The rows that a blinded test chooses lie in the engine's own tables, and are dropped there. One simulated trial of a busy key of that kind gave no false row, and nothing was changed for them.
