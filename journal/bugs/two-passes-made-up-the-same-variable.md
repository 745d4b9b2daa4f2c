# Two passes made up the same variable

**Found by** `BlindedLookupsTest`, as soon as its sums had [today's meaning](w61-sums-were-short.md).

**How it showed.** A sum that looks a blinded value up in a table lost seven of its eight rows.

**Cause.** Each pass of the planner has its own `Namespace`, and each counted its new variables from 1. The rewrite for blinding had made `clock^2`, and so did `NeedLiterals` later, for the clock of a wait.
The wait for `t + 5` then looked like one for `t`, and the output's table turned its rows away as repeats. Whether two names meet depends on how many variables the passes between have made, so the same rule with a `count` was right.

**Fix.** A `Namespace` passes over the names that its program has. Plans in which no names met stay as they were.

**Test.** That one, and a mutant.

**Cost.** One more walk through the rules for each such pass, which was not timed. A stored plan with this fault is not looked for.
