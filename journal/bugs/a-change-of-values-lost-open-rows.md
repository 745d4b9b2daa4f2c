# A change of values lost open rows

**Found by** independent, model-written tests of changes on real processes, and by seeds 858 and 1368 of the swapped measures in `ChangesAgainstEachAloneTest`.

| how it showed | cause | fix |
| --- | --- | --- |
| A table swapped statuses by `weight(s, h), h > 0`, and 9 of 128 rows never came | If the row showed `h`, or a count that the table alters, `onlyRevalues` left it to the clock and ignored the test | `TableMoves` evaluates each lookup with its tests under both tables. If a binding that is gone and a new one show the same, the versions overlap |
| The same in two tables | That path forgot an earlier widening | It asks whether the table narrows a value that stays |
| An edit from the first scan to the last, which also altered a count | Candidates were compared without their negations and extremes | Only the shown aggregates are set aside, so the edit is refused |
| `bucket(t, 1d) + 2d` became `3d`, or a zone changed, and a day had no rows | The proof left out such columns, or took them to tell their side | `Revaluation` finds those pairs, and a bridge gives the shared rows. For a date as text, `SharedWindow` samples both formulas. A day of `due` bounds no clock, so each version gives its open rows |

An edit that began to read another table also passed for a new table, and so missed the refusals of edits.

**Tests.** `ChangesOfValuesTest`, and `RowsOpenAtAChangeTest.aTableThatSwapsTwoShownNumbersKeepsBothRows`, which was a known bug. A swap by a number that neither the row nor a count uses was always divided rightly.

**Wrong at first.** Every table that handed a number on to another key overlapped. The random minima then answered a parcel twice, with `m + h` for each `h`. So a number that is added to a time of one step, such as a parcel's pickup, makes no overlap.

**What it costs.** A longer shown deadline keeps the old run going for the difference, with the new rules inside it. An overlap can give an open fact a row with each value. We measured no time or memory.

**Still open.** `due + 1d` becomes `due + 2d`, and one parcel has two pickups whose `due` are a day apart. Each pickup gets its alert, but not the row that the texts share. A bridge would never end, an overlap would alert every open parcel twice, and a refusal would bar an everyday edit. So the reply warns, as it does for counts and other computed values. `RowsOpenAtAChangeTest.andLosesNoRowOfThem` is expected to fail.
