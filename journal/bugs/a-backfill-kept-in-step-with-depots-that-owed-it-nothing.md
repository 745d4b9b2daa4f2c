# A backfill kept in step with depots that owed it nothing

**Found by** reading. Both could delay answers that did not need the depot, and neither could change one.

**Levelled cuts.** With 32 depots or more, a backfill's cut is lowered to its slowest depot, which makes it cheap. If that depot was silent, the engines freed nothing, and a large backfill could run out of room before it caught up.
A cut now stays exact once the others are two minutes past a silent depot. Such cuts cost more while the silence lasts. We did not measure that.

**Read windows.** A program that is slowed for its growth waited for every depot that was sending *any* program's past. It now waits for one only if that has closes which this program has not been given.
Asking each depot's flows about each program would have cost the twin's thread a visit to every reader. The cut says the same.

**Tests.** `BackfillCutsTest` checks both rules, with a mutant each. No test runs a large fleet out of room beside a silent depot.
