# The PostgreSQL sink advanced the table of a deleted program

**How it showed.** `missing` was deleted, and added again with its output renamed. The restarted sink filled a new table, but also moved the `complete_through` of the old one, which gets no more rows. That breaks C3.

**Found by** a tester of the clients and connectors, on real processes.

**The cause.** It updated every row of `_progress` that had the program's name.

**The fix.** It updates only the rows of the tables that it has claimed, for the label of a write-off too.

**The test.** The end of `AnalystToolsIT.postgresHasEachAnswerOnceWhateverCrashes`.

**What it cost.** Nothing.

**Tried by a tester.** The first case leaves the old table's `complete_through` alone, and its control still stops the sink. No other case was run.
