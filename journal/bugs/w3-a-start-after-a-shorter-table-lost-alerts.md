# W3: a start after a shorter table lost alerts

**Found by** a tester of the core.

**How it showed.** A table shortened the window of `missing` from 20 s to 5 s at 130 s. A running program gave 13 alerts only after its `progress` through 132 s, since they were [handed over](w3-a-shorter-window-lost-alerts.md).
The same text with that `start` never gave them, as a program or as a question. So `ask` before and after a time gave less than one `ask` for both.

**Cause.** A run took over only from versions that had ended after its program's start.

**Fix.** `Lineage` puts a period for each earlier table before the first version, and `Ask` does the same. They are predecessors like any other, and are dropped once their waits have ended. They are no versions, so no number changes.
The time at which the first version took over is that of its table, and a resume keeps it. So a row that the new table had given before the start does not come again.
A source that was replaced before the program's start never held, and hands over nothing.

**Tests.** `StartAfterTableTest`, `QuestionsAcrossTablesTest`, and two mutants. The simulator's `VersionModels` and the promise check now demand these rows. They accept a row from before a start only if an earlier table makes it final after the start, and the version's own table had made it final when it began.

**Cost.**

- For one old window after a table, a new program or question reads the old table's look-back too, and gets 422 if that has expired. While a node of an earlier build runs, such a call must wait for the end of the upgrade.
- Each deployment and question analyzes every earlier table of the relations that it reads.
- Where nothing bounds the waits, as with `strlen(r) * 1h`, every earlier table stays in the plan, as it does for a program that has run all along. Too many are refused. A wait until a scan's `due` is such a wait, [unless the row shows that time](many-tables-barred-a-reader-with-a-start.md).

**What is left.** Such an endless table is left out if it ended before the `since`, or if its rows have expired with the facts of its time. Its open rows follow from facts that are hidden or gone.
A program that is already running is not planned again for this, so rows that it has passed stay lost. A tester saw that in programs that an earlier build had planned, and a `@KnownBug` test in `StartAfterTableTest` shows it. A new plan at the end of the upgrade could not give a row behind the program's `progress`, so it would help only if the upgrade ended within one window of the table. We did not build that.

**Tried by a tester.** No row was lost by 159 random readers and twelve written ones, with starts at and between tables. The written ones were deployed before and after the tables were put, and all tally nodes were killed during the hand-over.
Three things got worse at commit ab3bef8f. After 120 to 200 tables, a new reader that waits until a scan's `due` took 30 s to plan or was refused, with any `start`. After two tables within one window, rows that the middle one gave before the start came again. And for one window after a table, a reader with a fixed window and no time in its row needed older facts than its own.

**A second reader of the checks** found both changes right in what they newly demand, and found that this commit drops no demand for a row. They were not quite as strict as before. Both accepted the rows that come again after two tables.
`VersionModels` also counted tables of relations that the program does not read, so a first version could give a true row whose only derivation after the start is past that version's end. And where `history.py` meets a replacement with `handover=false` at the program's very start, it no longer demands the rows that this version hands to a later table.

Each has its own entry: [many tables](many-tables-barred-a-reader-with-a-start.md), [rows that came again](rows-from-before-a-start-came-again-after-two-tables.md), [the fixed window](a-fixed-window-was-refused-just-after-a-table.md), and [the flaw in `VersionModels`](the-simulator-excused-rows-for-unread-tables.md).
