# Many tables barred a reader with a start

**Found by** a tester of the fix for [a start after a shorter table](w3-a-start-after-a-shorter-table-lost-alerts.md), which caused it.

**How it showed.** `hub` had had 130 tables. A rule joined scans with `hub` and waited until each scan's `due`. With any `start`, a question got 422 "too complex to plan", a deployment took 30 s, and the next table a minute.

**Cause.** Nothing bounds a `due`, so every earlier table counted as still waiting, and stayed in the plan.

**Fix.** `WaitsOfRow` shows that a row's own columns say when its waits end: every rule of the output waits until the same terms over those columns, each wait always names a depot, and no relation beneath waits or counts.
A row is taken over only if the later table had ended those waits when it began. Then they had ended under the old table too. So only a later fact of an old candidate can bring the row, and `Boundary.settledForLaterTables` gives the time of the last such fact.
Questions use that, and programs do for the tables before their `start`. The versions of a running program hand over as before.

**Tests.** `StartAfterManyTablesTest` and `WaitsOfRowTest`.

**Cost.** If such a program's text is replaced later, the new text takes over from the program's versions, and no longer from the tables before its `start`. That matters only for a row that those versions were not waiting on.

**If the row does not show the time,** as in `late(p, t)` with a wait until `due`, every earlier table must stay in the plan, and about 120 were still refused.
We tried the wider rule that a table hands nothing over if no wait's time depends on a table. It loses rows. Two scans of one parcel at one time can have different depots and different `due` times. If the old table lists the depot with the late one, and the new table the other, the row falls between them. `aRowThatDoesNotTellItsWaitIsStillTakenOver` shows that row.
So `TablePeriods` evaluates over eight such tables in one copy of the rules. Each relation that differs between them gets a column for the period, and a rule joins only rows of one period.
`ManyTablesTest` shows that this hands over the same rows as a copy for each. `StartAfterManyTablesTest` now counts the negations in the plan, and no longer the tables that it names, since it must name them all.

Planning took 0.14 of a draft's budget for 130 tables, 0.48 for 400 and 1.7 for 1,000. A question has three drafts, so by that trend about 1,400 tables would still be refused. Each fact is still joined with every later one of those tables, and the plan grows by about 700 bytes for each.
A program whose blinded values cannot be looked up in the shared copy is planned with a copy for each table, as before. A `@KnownBug` case of `StartAfterManyTablesTest` shows that for a negated table.
A wait for all the depots that a table of several columns lists keeps a copy for each table. If such a table is empty, every depot is awaited, and one copy could not say that. A `@KnownBug` test pins that growth.

**A wrong sentence.** The warning about a gap said that `ask` finds such rows. That holds after a new text, since a question has only one. At a new table `Ask` uses the same `Boundary` and `Handover` as a program, and has the same gap. The warning and the README now say so.

**Tried by a tester.** After 130 tables, the question that was refused took 2.5 s, the deployment 1.4 s and the next table 0.4 s. With two starts among three tables of each relation, 23 shapes of rule gave, as programs and as questions, every row that a program that ran all along gave after that start. They included empty tables, tables that name no real depot, waits for depots from a table, nested negation and recursion, but no fault, retention or new text.

**Tried by a tester.** With the shared copy, after 10 to 25 tables, generated readers gave every row that a model and the build before did. After 130 tables, a question, a new program and a further table each took under 4 s. Such programs also lost no row to a replacement, a lost disk or a kill of every node.
