# Guards ran out after four tables

**Found by** the author of [the guard](../a-run-derives-the-totals-that-came-before-it.md), who left a test of it as a known bug.

**How it showed.** A parcel's count had come. Five tables then put the end of its window off, and it got a second. So it did after nine changes of any kind, such as daily lists or resumes.

**Cause.** A run guarded against four of its last eight versions, and dropped the others in silence.

**Fix.**

- Versions that change nothing for the rules, as after a resume or a move, count as one.
- The search goes past the last eight once it has found one version with other windows. A version that the program guards against already is always looked at. So an ordinary table costs what it did.
- A run has up to twelve guards, or four if more are too costly to plan.
- If its look-back has a bound and holds more such versions than that, the table gets 422. A later time passes.

**Not chosen.** To refuse such a table also for a reader of all history. Its old versions never leave its look-back, so a daily list would be refused for good. There the oldest guards are still dropped, which is a known issue.

**Tests.** Four in `TablesThatMoveTotalsTest`, the known bug among them, and two mutants.

**What is left** besides. A resume goes without its guard if the facts of the first total have expired meanwhile. To refuse it would lose all later answers.
