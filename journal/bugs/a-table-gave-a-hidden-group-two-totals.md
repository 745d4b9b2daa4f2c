# A table gave a group two totals, or left part of a window uncounted

**Found by** the author of the fixes of [W58](w58-a-change-lost-or-doubled-a-local-day.md) and [W67](w67-edits-that-could-not-be-handed-over.md), who listed them as known issues. The last was found by the checker of changes, on new seeds.

| how it showed | cause | fix |
| --- | --- | --- |
| A zone moved west at 02:00, and a day that showed its weekday or its start got a second total. So did a parcel's count when a table lengthened its window | The row has no key that both versions share | [The run leaves out the groups that an earlier version gave](../a-run-derives-the-totals-that-came-before-it.md) |
| The same text got 422 under a longer lateness | That could give such a group a second total | The same guard, so the edit passes |
| A table made two-hour windows daily at 10:00, and the rest of the day went uncounted | Only edits looked for longer windows, and only for constant lengths | `ListedLengths`. The table begins where both windows do, and another `from` gets 422 with one that passes |
| An edit shortened a lateness just after the program's start, and a day that both versions derive never came | Its row was open in the old version, and final before the start in the new one. The catch-up went by the new one | A row that the old ticks had open catches up whatever the start |

**Tests.** `TablesThatMoveTotalsTest`, `LocalDaysTest`, and a family of chains in `ChangesOfReportsTest` whose judge demands one total for each group. Five mutants undo the parts.

**The checker.** `Succession.mayBeASecondTotal` is a new excuse for a row that does not come. It takes an earlier row that did come, from the same rules, with the same values but for its totals, and from the same facts or day.

**Cost.** See the decision. A table that lengthens windows is put off for all its readers, by up to one new window.
