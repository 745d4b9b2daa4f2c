# Blinding shortened a wait

**Found by** reading, in an attack on [the fix for waits that were too short](waits-that-were-too-short.md).

**How it showed.** A relation had parcels from one rule and listed values from another, and gave a negation the end of its window. With blinded parcels the answers came on fewer closes than without.
They were true, but a run with a `start` dropped rows that its guards had let through, and that the run before it leaves out.

**Cause.** Blinding splits such a relation and analyzes the program again. Each part has tighter bounds than the whole, so the waits were shorter than the guards of a start or an end believed.

**Fix.** `PointOrigins` follows each point through the rewrite, and it waits for its old need as well as its new one.

**Test.** `SplitByTimeTest`, and a mutant.

**Cost.** A program that blinding refuses is planned once more before it is refused.

**What is left.** If the old need would name a depot by a token, or the rewrite merges a point's outer variables or puts constants for blinded ones, only the new need holds, as before. We know no program whose wait changes then.
