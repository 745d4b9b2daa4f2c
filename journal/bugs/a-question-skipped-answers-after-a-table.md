# A question skipped answers after a table

**Found by** a tester of the core.

**How it showed.** Facts had expired, and a static relation had got a new table. A question with no `start` lacked the 16 answers that became final just after the table, and said `done`. No fault was needed.

**Cause.** `Ask` plans one period for each table. It let each plan move its own start forward until its look-back was stored, but told the caller only of the first one's.
A later period reads further back where it takes over rows from the table before it. By the same path a later period could have got a `since` of which nobody was told.

**Fix.** `Ask.firstKept` goes through all periods before the question begins, and chooses one start and one `since` that suit them all. If only an earlier table's rules need expired facts, the start is at most the end of their waits.
The plans that run may not move their start. If facts expire while the question runs, it fails with 422.

**Test.** `QuestionsAcrossTablesTest`, and a mutant.

**Cost.** Once facts have expired, a question with no `start` plans each period at least twice. It may name a later start than before, and so leaves out right answers that came before the gap. A `start` and a `through` still get those.

**Tried by a tester.** Twelve kinds of reader were asked across three tables, with the expiry before, near and after them, and no stretch of answers was skipped. Long after two tables had expired, 406 random readers got the same answers or refusals as with relations that had never changed.
