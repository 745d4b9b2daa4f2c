# Three divisions between versions that the analysis alone got wrong

**A change came later than it could.** The promise check found a window that grew from 5 to 8 s and was divided at the change, not 5 s before it. No row was lost.
The rule waits for the depots that its own constants list, through a recursion. A wait for no depot ends at once, and the analysis could not show that this list has one.

**Two reports skipped time.** [We had left those](../an-old-version-keeps-what-the-next-would-pass-over.md): a window that ends before its tick, and one whose ticks a filter picks and whose length no constant bounds, as for a table of shifts.

**Fix.** What the text and the tables fix need not be proved, since it can be evaluated. `FixedRules` does that with the probe that finds moved deadlines. It says whether a list of depots has a member, and which tick a filter picks next.
The search covers a year, or a million ticks if that is less.

`TickWindow` also has how long before its tick the earliest window ends. The old version goes on for that much longer, unless the new one lags as far.

**What stays.** A list of depots that a *table* gives is still taken to be perhaps empty. Such a change is divided at its own time, which is always valid, and the old version decides the open candidates.

**Tests.** Three in `RowsWithNoFactTest`, each with a mutant.
