# `why` derived a row that a lost fact had refuted

**Found by** a tester of the operator's tools.

**How it showed.** A delivery at d001 had refuted an alert for good. Later d001 was written off. `why` then called that row `derived`, although it was no answer and never would be.

**Cause.** A probe is a new program, so it has none of a lost site's facts. What it derived was believed without a look at the program's answers.

**Fix.** After a write-off, a row that depends on a negation, an aggregate or a tick is `derived` only if the program has given it. Otherwise `why` says that it cannot tell, and names the lost site: 503 until `progress` has reached the row, and 422 after that.

**Test.** `WhyAfterWriteOffTest`, with a mutant.

**Cost.** After a write-off, `why` reads all of the program's answers for such a row. It refuses one whose answer has expired, or that was final before the program's start.

**Tried by a tester.** After a write-off, 23 questions went to a negation, a helper relation, a count, a tick, a monotone rule, a replaced program and one that was added later. `why` said `derived` of exactly the rows that were answers, and gave 422 for those that a lost fact had refuted.
