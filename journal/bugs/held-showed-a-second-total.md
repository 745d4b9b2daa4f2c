# `held` showed a second total

**Found by** reading the definition of a change against each call that foretells answers.

**How it showed.** A count's window went from 2 h to 20 h while a depot was silent. `held` listed the new version's total for a key whose first total was an answer already, or was held beside it. That row never came.

**Cause.** Each run was previewed by itself, and only the answer log knew the rule that a key keeps its first total.

**Fix.** `Tally.findSecondTotals` asks the log's own index of keys, and also holds the rows against each other. Where an earlier version's preview is incomplete, the later versions' totals are left out, and the reply says that it is incomplete.

**Tests.** The two of `QuestionsAcrossVersionsTest` that begin with `heldShowsNoSecondTotal`, with a mutant.

**Cost.** The first such call after a change indexes the report's answers, 1,024 in a turn. The new version's first total would have done that anyway.
