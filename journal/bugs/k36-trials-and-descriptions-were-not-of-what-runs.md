# K36: trials and descriptions were not of what runs

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** A trial and an estimate read the founding tables. The description of a program said what this build would send for its newest source, which need not be what leaves the depots.

**The cause.** Each compiled the bare source.

**The fix.** A trial is evaluated once for each table that is in force from its first fact on, as a question is. With no facts it begins now, or at `through` if that is earlier. Estimates and the limit on passes over static relations go by the newest table.
A program's `leaves`, `state` and `offsite` are read from the stored plans of all its runs. The reports on single rules are still this build's.

**The tests.** `TrialOfLaterTableTest` and `RunningPlanTest`.

**What it cost.** A trial across many tables can run out of its 5 s, and one whose table has expired gets 422.
