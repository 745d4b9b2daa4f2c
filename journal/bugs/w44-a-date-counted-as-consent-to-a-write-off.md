# W44: a date in a question counted as consent to a write-off

**Found by** an independent, model-written test of changes to programs.

**How it showed.** After a write-off, a question with `t >= DATE` and no `since` got a count of 0 for 1, with a label, in place of 422.

**Cause.** The planner turns such a date into a `since`, so that depots read less. The check then read consent from the plan.
The same held for the `since` that an expiry gives a monotone question. And by reading, a question about a program with a cap passed for a probe of `why`, since the check went by the account that is charged.

**Fix.** `KeptFacts` is chosen once, from what the caller gave, and handed to each run.

**Test.** `WhereQuestionsBeginTest`, with a lookup, a deployed question and an expiry.
