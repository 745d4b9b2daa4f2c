# X2: one wide row ended depots and twins

**Found by** the review of 08e68a77.

**How it showed.** A program put one symbol of 8 MB in 200 columns. Every depot's owner, or both twins, ran out of heap, and again after each restart.

**Cause.** A row was encoded before its size was checked. A row that was only kept was never checked, and a checkpoint had the symbol once for each column of each row.

**Fix.** `Codec` adds up the lengths first. A checkpoint has each symbol of over 255 bytes once (`SavedSymbols`), so many rows that share one are safe too.
The copy behind `held` is bounded, and an engine no longer keeps the buffer of its longest row.

**Test.** `LongSymbolsTest`.

**Cost.** Saved engines that have long symbols cannot be read by an earlier build. Older ones are still read. On a heap under 320 MiB, a tuple may have a sixteenth of the heap in place of 20 MiB.

## Attempts to break it
Rows of 8 and 200 long columns, blinded or not, and 16 programs with 15 MB answers in two lanes ended no node.
But eight programs that each made symbols of 7 MB ended a depot with 128 MiB of heap, in about half of the tries. Several threads were making one at once, and a quota sees a symbol only afterwards. A lower limit on tuples did not help.

A symbol that `cat` or `replace` makes may now have a forty-eighth of the heap, from 2 to 16 MiB. That depot then survived 40 such programs, with symbols just under the limit.
`LongRepliesIT` shows the limit. It costs nothing on a heap of 768 MiB or more.
