# N3: a table with an added column suspended the relation's older readers

**Found by** the review of 08e68a77.

**How it showed.** A static relation gained a column and then a table. Every program of the founding schema that read it was suspended with `Malformed`, for good.

**Cause.** `Engine.Setup` and `AddedColumns.fit` cut rows to the planned columns only if the plan's schema had been revised. It is the table that is newer.

**Fix.** Both always compare the rows with the planned columns. A program that was suspended in this way can be resumed.

**Test.** `LaterTableTest`, and its mutant.

**Cost.** One row of each static relation is decoded when an engine is made.

## Attempts to break it

At first this was only read. The engine, a depot's guards and the estimate all cut a table by its first row, and every row of one table has the same columns. We found no other reader of a later table.

On real processes, six readers (a join, a negation, a count, a group of depots, a tick and a negation within a depot) then went through a table with two added columns, rows that differed only in those, and restarts. Each had the right number of answers.
