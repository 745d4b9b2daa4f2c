# A row with no time barred every new table

**Found by** a tester of the core.

**How it showed.** `lost(parcel)` looked 20 s back, and 128 s of facts were stored. Once any fact had expired, each new table for it got 422, since the run "reads the facts from the beginning on". `handover=false` did not help. A replacement and a question across a table failed alike.

**Cause.** `Handover` joins the rows that the old rules were waiting on with those that the new ones had made final. Only the new rules' candidates had a lower bound. A row with no time passes no bound through the join, so the old rules were read from the beginning.

**Fix.** Both sides begin at the old rules' look-back from their end (`Boundary.firstCandidate`). No derivation that was still open then has an earlier fact, so no row is lost.

**Tests.** `StartAfterTableTest` has a table and a shorter window, with a row at the very bound. `QuestionsAcrossTablesTest` has the question, and `HandoverTest` holds random programs against the oracle.

**Cost.** None. Such a run no longer reads all history.

**What is left.** We compared the look-back with and without a hand-over for 122 random programs that read a table and have a bounded look-back. One still read further back than a window.
Its output also followed from a rule with no fact as its candidate, which negates the facts of a fixed date. The bound on candidates does not reach such a rule, so the table gets 422 once that date has expired.
To leave the rule out would give up the rows that only it derives under the new table, and we did not try that. `StartAfterTableTest` pins it as a known bug.
No plan can do without those facts for every table. Let the new table add a depot, while the old one is waiting on a row with that depot's name. One expired scan then decides whether the row is owed or false, so to accept the table could lose it. Only a comparison of the tables' rows could accept some such tables, and that was not built.

**Tried by a tester.** 134 random readers, many with no time in their rows, were asked across four tables. The builds before and after the fix gave the same rows for 126 and both refused the other 8, so the bound lost none. The first case now gets its table.
