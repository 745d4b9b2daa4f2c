# A `since` did not accept a write-off once a table had changed

**Found by** the simulator's seed 10410065.

**How it showed.** After a write-off, a new program with a `since` was refused because it would read the lost facts, although a `since` is the way to accept that. It took a static relation that had had two tables.

**Cause.** Such a program's versions are planned before the catalog numbers it. Its number was then 0, so it passed for a program from before the write-off, which may not read over it.

**Fix.** With a `since`, it is planned under the catalog's next number. Without one it is still refused.

**Test.** `WriteOffPastTest.aSinceAcceptsTheWriteOffAlsoForAReaderOfSeveralTables`.
