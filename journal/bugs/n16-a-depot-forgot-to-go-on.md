# N16: a depot forgot to go on after a costly entry

**Found by** the review of 08e68a77.

**How it showed.** A program that was alone in its lane, and had costly facts, got a few stored batches and then nothing, with no fault. Seeds 1300756, 1304581 and 1307531 met it.

**Cause.** The pack lost all its members at a costly entry and stopped. They joined it again in the same turn, but `LogReader.fill` asked for no further turn.

**Fix.** It asks for one whenever the pack has members and credit, and is short of the end of the log.

**Test.** `CostlyEntryTest`.

**Cost.** Nothing.

## Attempts to break it

At first this was only read. Each other way out of `LogReader.fill` waits for credit, new terms or a new entry, and we found none that needs a turn which nobody asks for.

On real processes, a costly program that was alone in the background lane then got all of 30 small batches.
