# A resumed history load left a new column out

**How it showed.** `ingest --history` warned that `kg` was left out, and was stopped. The admin added the column while one depot was cut off, and ran the load again. It stored the default in place of the files' values, closed their time, and exited with 0. That breaks C5.

**Found by** a tester of the clients, on real processes.

**The cause.** The sorted rows were kept if the columns had not changed, but that went by the first depot's copy of the schema, which was behind. This is a relative of D4.

**The fix.** The work directory notes each header for which the catalog was asked, with its reply. A resumed load asks again, and sorts anew if a reply differs.

**The test.** `SortedHistoryTest.andWhenAColumnThatWasLeftOutHasBeenAddedThoughTheDepotHasNotHeardSo`.

**What it cost.** Resuming such a load needs the catalog, as beginning it does. A sort that an earlier build began is done again.

**Tried by a tester.** The first case and its control store the file's value. A sort that 08e68a77 had begun was finished by this build, with its row stored once. Nothing was found.
