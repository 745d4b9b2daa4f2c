# Rows from before a start came again after two tables

**Found by** a tester of the fix for [a start after a shorter table](w3-a-start-after-a-shorter-table-lost-alerts.md), which caused it, and again by the promise check.

**How it showed.** A window went from 20 s to 5 s at 130 s, and to 3 s at 135 s. The table in between gave five alerts by 135 s. A program or question with a `start` of 138 s gave them again.

**Cause.** `Handover` joined the first table's open rows with those that the last had made final. A running program drops such a row if it has given it already. One with a `start` does not have that answer.

**Fix.** A run's start point lists the periods of its text up to the requested start (`EarlierTables`), and `FinalBeforeStart` guards the hand-overs from the tables that had ended by then.
A binding is left out if another table has rows that fit the same facts, with no wider window, and make the row final in that table's own time, or in that of a later one which takes it over. The guards read only tables, so no need and no look-back changes.

We did not negate a further copy of the rules for each table. That would cover every program, but its answers would wait for depots that neither table names, and would need older facts.

**Tests.** `QuestionsAcrossTablesTest`, `StartAfterTableTest` and two mutants. `VersionModels` now refuses a row that a table in between gave, and no longer demands one that was final at the start. `VersionModelsTest` shows the first.

**Cost.** Each candidate of such a hand-over is looked up in the tables of up to eight periods, and in each pair of them if its window comes from a table. Those tables are kept while the run lasts. A start point has a further part, which only one with predecessors can have. If the guards cannot be planned, the run goes without them. That holds too if they use up the budget for planning, which a tester found refused (`PlanningCostTest`). Such a request can take twice the budget.

**What is left.** The row can still come again if tables alone cannot show that it was given: if a rule counts over a window from a table, reads a changed table inside a negation, or joins such a window's rows with other facts in another rule. It can also come from a table more than eight periods back, and where over eight tables [share one copy of the rules](many-tables-barred-a-reader-with-a-start.md). A `@KnownBug` test pins the join.

**Tried by a tester.** About 750 generated readers, after 2 to 25 tables, were held against a model of the tester's own, and about 700 against the build before. No row was lost beyond the known gap, also with blinded columns, a rolling upgrade, a lost disk and a kill of every node.
At commit f3aad520 the guards could use up the budget for planning, and that had no fallback: a question of six plain rules got 422 after six tables, and so did 7 of 199 readers that look a blinded value up.
Rows from before the start also still came if the text was replaced within the window, even after one table, and if a negation compares a table's value with a fact's other than as the edge of its window. The first of those two is [fixed](rows-from-before-a-start-came-after-a-new-text.md).

**Tried by a tester.** The readers that had been too complex were all answered and deployed, after 1 to 14 tables. To ask and deploy the worst took up to 23 s on a busy machine. `PlanningCostTest` fails without the fallback.
