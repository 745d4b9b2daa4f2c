# Guards ran out after four tables

**Found by** the author of [the guard](../a-run-derives-the-totals-that-came-before-it.md), who left a test of it as a known bug.

**How it showed.** A parcel's count had come. Five tables then put the end of its window off, and it got a second. So it did after nine changes of any kind, such as daily lists or resumes.

**Cause.** A run guarded against four of its last eight versions, and dropped the others in silence.

**Fix.**

- Versions that change nothing for the rules, as after a resume or a move, count as one.
- The search goes past the last eight once it has found one version with other windows. A version that the program guards against already is always looked at. So an ordinary table costs what it did.
- A run has up to twelve guards, or four if more are too costly to plan.
- If its look-back has a bound and holds more such versions than that, the table gets 422. A later time passes.

**A regression.** An independent test added a row to a table fourteen times, and the first table that moved a zone was then refused: each idle version had other windows than the new one, and took a guard. With six, the guards could be planned for the run but not for its catch-up, and all were dropped. A run now falls back to four there too. And past the second guard, versions share one if they agree on every window that the new tables move. Our first try shared it if the later tables had only gained rows, which withheld the first total of a depot that was listed after its window had ended.

**Not chosen.** To refuse such a table also for a reader of all history. Its old versions never leave its look-back, so a daily list would be refused for good. There the oldest guards are still dropped, which is a known issue (`TablesThatMoveTotalsTest.aReaderOfAllHistory…`).

**Tests.** Seven in `TablesThatMoveTotalsTest`, the former known bug among them, and four mutants.

**What is left** besides. A resume goes without its guard if the facts of the first total have expired meanwhile. To refuse it would lose all later answers.
An independent test found two more, and no fix was tried. Many guards take room in the catalog: with three reports by local day, the sixth table that moved a zone got 409, where it used to pass with guards dropped. In the simulator the first such table passes with 12 reports and is refused with 30. That takes over a minute to plan, so the known bug has three reports in a catalog that other programs have nearly filled (`theGuardsOfThreeDailyReports…`). And a day that catches up when its depot is first listed is in no guard, since the version before had no such group open (`andOneThatCaughtUpWhenItsDepotWasFirstListed`, a known bug).
