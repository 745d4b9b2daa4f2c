# A founding table that was an output handed nothing over

**Found by** reading.

**How it showed.** A program took its window from `patience`, and also had `.output patience`. The first new table shortened that window, and the alerts that the founding table was still waiting on never came. `ask` lost them too.

**Cause.** Under a later table, such an output is [a derived relation with the static relation's name](w6-an-output-kept-its-founding-rows.md). The founding table has that name too. So the old rules, which run beside the new ones, read the new table.

**Fix.** There they read the founding table under a name of its own, `RunScope.foundingTable`, which `KnownStatics` knows.

**Tests.** `StartAfterTableTest` has the program, `QuestionsAcrossTablesTest` the question, and `StartAfterManyTablesTest` a row that passes ten tables.

**Cost.** None. Only a plan with predecessors has that name, and no node of an earlier build is given such a plan.

**Tried by a tester.** The build before lost rows of generated readers whose table is an output, and this one lost none. Such programs also gave all their rows after one, two and twelve tables, through a replacement, a lost disk and a kill of every node. The three tests fail without the fix.
