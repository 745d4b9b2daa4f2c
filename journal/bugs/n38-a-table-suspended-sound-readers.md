# N38: a table suspended sound readers, and a suspended reader barred tables

**Found by** an independent, model-written test of the fixes of formats 8. The second half was found by reading.

**How it showed.** After an expiry, a new table suspended a reader whose negation looked back by the table's hours. The reader said that it could be resumed, and `resume` got a false 409, "no room".
A reader that was suspended got every table a 422, once its look-back had expired or 64 versions had piled up.

**Cause.** The ranges of a table's columns were added to a rule only for an atom at its top level, and not where its windows were read. A stranded run has a `since` beyond all facts, which two messages took for real.

**Fix.** For its bounds, the look-back now goes by a copy of the program in which each table is derived by a rule that states its ranges. The invariants of the analysis of needs then carry them through rules, braces and maxima. The waits still come from the real rules.
`NonlinearTerms` bounds products, quotients and buckets of such values by their intervals.
A suspended reader that cannot take a table has all its runs stranded, and later tables pass it by. So the catalog restarts no stranded run, and `resume` gets 422 with the way out. A replacement by the same text now plans it again, which revives the readers that formats 8 stranded.

**A wrong turn.** We first let `resume` revive a stranded run. It would have read its old table, since it gets no version for later ones.

**Tests.** `TablesAfterExpiryTest`.

**Sums and counts.** A window that was a `sum` or a `count` of a table had no range. `FoldRanges` evaluates each such aggregate over the run's tables, without the tests that need a fact, for its positive and its negative values apart. To multiply the rows by the greatest value would have given years, and so a 422 in place of a suspension.

**The 64th table.** A reader with an open row under each table reached the limit on versions, and got the next table a 422. Running versions that a table has ended no longer count. To suspend the reader would have lost all its open alerts.

**Left**, with a case that is expected to fail. A wait until each fact's own deadline gets a table 422 once facts have expired. The old version must be planned again with guards, and an expired fact may still be open. To go on from the facts that are kept would lose that alert in silence. Depots would have to record the greatest deadline that they have dropped.
The running version still has those candidates, but no run can take over another's state, and its row need not show which fact it came from. To suspend it unasked would lose every open alert, which the 422 protects.
So `handover=false` now costs only what is in doubt: the old version goes on from the first kept fact (`Stretch.givingUpBefore`), and bars no later table. Before, it gave up all open rows.

**Checks that were made stricter.** `Judge` excused a stranded reader by its stored look-back. Now its plain text, with the table's rows written in as facts, must need the missing facts too. That still uses the analyzer, but neither the ranges nor the division.
`NewVersions` allows its two refusals only to a program whose form lets it answer with no fact. `RandomQuestionsTest` checks the answers of a short sum as well as its refusal.
Seed 950600203 was a false alarm: `NewVersions` now knows that a program which was rebuilt after a write-off has no earlier answers.

**Also left.** Such a reader cannot be deployed with a start after more than 64 stored tables, since each may owe a row and needs a run. A `since` avoids that. A question of it after 130 tables is answered.
