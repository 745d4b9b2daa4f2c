# X2: one wide row ended depots and twins

**How it showed.** A program put one symbol of 8 MB in 200 columns. Every depot's owner, or both twins, ran out of heap, and again after each restart.

**Cause.** A row was encoded before its size was checked. A row that was only kept was never checked, and a checkpoint had the symbol once for each column of each row.

**Fix.** `Codec` adds up the lengths first. A checkpoint has each symbol of over 255 bytes once (`SavedSymbols`), so many rows that share one are safe too.
The copy behind `held` is bounded, and an engine no longer keeps the buffer of its longest row.

**Test.** `LongSymbolsTest`.

**Cost.** Saved engines that have long symbols cannot be read by an earlier build. Older ones are still read. On a heap under 320 MiB, a tuple may have a sixteenth of the heap in place of 20 MiB.
