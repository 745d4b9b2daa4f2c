# W42 again: `why` denied rows that span an earlier table

**Found by** an independent, model-written test of what goes out to users.

**How it showed.** A program was deployed after a table had changed. For a row with facts on both sides of that change, `ask` gave the row, and `why` said `refuted` or `no candidate`.

**Cause.** `JudgingVersions` made a version for each earlier table by itself, with no division. So those were divided by stamps, where programs and questions divide by facts.

**Fix.** It takes them from `VersionDivider.underEachTable`, as they do.

**Test.** `WhyOfEarlierRowsTest#aRowWhoseFactsLieOnBothSidesOfATableFromBeforeTheStart`.
