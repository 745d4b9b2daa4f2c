# A filter took NaN for the largest number

**How it showed.** `where=x>100` returned rows whose `x` is NaN, which the same test in a rule leaves out. That breaks A11.

**Found by** a tester of the clients and connectors, on real processes.

**The cause.** `AnswerFilter` used `Double.compare`, which sorts NaN last.

**The fix.** As in a rule, NaN equals itself, and is neither less nor greater than anything.

**The test.** `AnswerFilterTest.notANumberIsOnlyUnequalToANumber`.

**What it cost.** Nothing.

**Tried by a tester.** The first case holds. Six operators with three constants each gave the same rows as rules do, over NaN, both infinities, zero and ±1. Nothing was found.
