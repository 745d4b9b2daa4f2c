# An edit gave every past `top` again

**Found by** an independent, model-written test of the core, on real processes.

**How it showed.** A report gave each pickup's heaviest scan within three hours, with `top(1)`, and showed no time. An edit of its filter gave all five past pickups a second value, up to 136 hours after their first. With `max` it gave none.

**Cause.** After an edit, a row that shows no time catches up back to the program's start, unless it shows an aggregate, which would then have a second value. A `top` is rewritten into a cutoff and a join for the rows at or above it, so its value looked like a plain column of that join.

**The same mistake elsewhere.** The witnesses of a `min` or `max` come from such a join too. A row that showed only the status of the lightest scan had the same bug, and so had `bottom`.

**Fix.** `OpenWaits.showsAnAggregateOrItsPick` leaves out the atoms among whose rows an aggregate picks, and keeps only their group. A column that then has no value is the aggregate's, and such a row does not go back to the start, unless both versions have the same aggregates over the same windows, and show their picks in the same way.

**The first fix lost an alert.** An alert that showed such a column, and that an edit made count from another fact, had been given only by that going back. Our first guess at the cause, the rules for other facts, was wrong. An independent, model-written test of the fix showed that within minutes. `anAlertThatCountsFromAnotherFactMayShowWhatAnAggregatePicks` has it.

**Open.** The same alert is lost if it shows the aggregate itself, and was before. To go back to the start there too would make each edit of such a report read all history. `CatchUpTest.orTheAggregateItself` is expected to fail.

**Test.** `CatchUpTest.anEditGivesNoFinishedPickupWhatAnAggregatePicksAgain`. Four of its five forms fail without the fix, and the fifth is the plain `max`.

**Cost.** After a wider filter, such a report no longer gives rows for pickups that had none, as was already so for `max` and `sum`.
