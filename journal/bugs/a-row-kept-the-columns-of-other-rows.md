# A row carries only the columns of the filters that it meets

## The leak
Program A reads the rows with `x = 1` and their column `y`, and B does the same for `x = 2`. C reads `x = 2` without `y`, and joins their union.
When B was removed, `y` still left the depots for `x = 2`, though no program read it there. Likewise, narrow readers that outlasted a broad one kept each other's columns. That breaks I1.
It was found by reading the code. Two tests in `UnionOfFiltersTest` showed it before the fix.

The cause was that an arrangement had one list of blank columns, for all its rows.

## The fix
Each filter of a `RowSelection` lists the positions that its readers leave unread. A depot writes a value only if the fact meets the equalities of a filter that reads it, and a purge does the same to the stored rows.
Splitting the arrangement instead would have sent a row once for each set of columns, and needed a copy before the leak could stop.

Three things followed.

- **A blank must differ from every constant.** With a blank of 0, a reader of `y = 0` would take every row whose `y` had been left out. So the blank is the first value that no filter compares the column with.
  A row that is not a reader's own then fails one of that reader's tests, by its true value or by its blank.
- **Columns follow a filter's equalities, not its `since`.** A reader that has moved between arrangements can still see rows from before its floor, and those must not hold blanks.
  So a row that one program needs has the columns of every program whose constants it meets, also if it is older than their look-backs. That became [X26](x26-a-fact-left-with-a-column-that-nobody-needed.md), and is no longer so.
- **Unions with blanks in some rows are not merged.** Rows have no names, so two partial copies of one fact cannot be made one.

## Why no test saw it
`Residency` looked only for private values. It now also follows every order and amendment on the wire (`OrderedRows`).
Once a run is calm, some running program must read each value of each filter. With columns for whole arrangements put back as a mutant, the seeds fail that check.
