Replaced by [a change stops the old version](a-change-stops-the-old-version.md).

# An old version keeps the waits that the next would pass over

**The problem.** [Versions divide the facts](versions-divide-the-facts-not-the-answers.md). Two kinds of row have no fact to be divided by, and fell between two versions with no fault at all.

- A report on the 12 hours *before* each tick becomes an hourly one at 17:00. The old rules end with the tick of 12:00, and the new ticks of 13:00 to 17:00 are past. No row counts the scan of 14:00.
- A table says that a parcel is due at 30:00. At 20:00 a new one says 10:00. The old table ends before its deadline, and the new deadline is past. No alert comes.

Both are one gap in the definition: a wait was open under the old version, and its counterpart was over before the new one began.

**The decision.** The old version keeps just those waits, as it keeps a parcel whose window shrinks. `PassedOver` is stored with the division, and `StretchGuards` writes it into the old run's rules.

| option | why not |
| --- | --- |
| The new version gives the past rows at once | No overlap, and the alert comes soonest. But they would come after a `progress` that covers them, or need stamps that are not their needs. It also reads history, which may have expired. Not built |
| A tick counts for the window that it reads | Every edit or table then gives the next tick two rows, and a sliding day gives 24 ticks two each |
| The old table goes on until its last moved deadline, for all rows | It alerts on every parcel that the same table has put off or cancelled |
| Compare the two tables' rows | A deadline can move through another column or another table, as when a parcel becomes express |
| **Keep one more tick, and the moved deadlines alone** | Chosen |

## Ticks

`TickWindow` has how far an output reads before and after a tick, from the look-back and the needs. A window that looks back keeps its next tick if the new version passes over time after its last one.
One that the new version continues, with the same period, keeps nothing, so an edit still takes effect at once. If a filter picks the ticks, as `w % 12h = 0` or a table of shifts does, the window's length stands for the period, and only the same filter continues it.

We first also handled windows that end before their tick. The language refuses those unless something else waits for the tick, so that code went. Such a window could still skip time, and so could a filtered one of unknown length, [until we mended both](bugs/three-divisions-that-the-analysis-alone-got-wrong.md).

## Deadlines

With no fact, tables alone say what a negation asks about, and until when. `MovedDeadlines` writes that as rules over the old tables and the next ones.
A deadline is moved if it is open, is gone from the next tables, and its subject has a new one that is past. The old run reads both tables, so the catalog stores no list of rows.

The same rules are evaluated once at the change, by `TableProbe`, to learn when the old run ends. The ranges of the columns could not tell that: every table would leave a run behind until its last deadline, and 64 runs bar a change.
If nothing is moved, the division is as before. If the probe passes its limits, the ranges are used after all.

A row that a table only *adds* with a past deadline is still no answer: no version was waiting on it, and a table does not correct history.

## Checks

They are model-written. The oracle takes the last tick and the last deadline as inputs, as it takes the clock. It demands the kept ticks, and only allows rows up to that deadline.
`PassedOverTest` trusts neither input. In 175 random chains of reports no millisecond may be skipped, and in 125 chains of tables the old version must give exactly the rows that the test works out from the tables.
`RowsWithNoFactTest` has the two cases above on a fleet, with three mutants. We did not measure the probe on large tables.
