# A start lost rows that wait for nobody

**Found by** a model that attacked [the fix for waits that were too short](waits-that-were-too-short.md), with the generator `FreePrograms`.

**How it showed.** A row that follows from static relations alone comes whatever the `start` is. But `out(p) :- quota(p, n), count : { scan{at: t}, t < 5 } >= n` lost the rows with `n = 0`, if the start was after 5.
So did a negation whose group of depots is empty, or whose window has no end. A new generator, `FreePrograms`, found the first.

**Cause.** The look-back saw that the rule's window ends before the start, and guarded the whole rule off. It did not ask whether some of its rows have no stamp.

**Fix.** `StartGuards` already derived such rows apart. That part now reads only the like parts of other relations, and no stream, so the look-back leaves it alone.
A threshold that holds with no fact, and a wait that may have no time, no longer let a program go without those guards.

**Test.** `StartTest.aRowThatWaitsForNobodyComesAfterAnyStart`.

**Cost.** Those two kinds of rule are planned with guards for a start. A plan that an earlier build stored is [made again](w1-old-plans-kept-their-faults.md).

**Attempts to break it.** Random programs with empty and whole tables were run with a start and an end, alone and in simulated fleets that a depot joined. No row was lost.
