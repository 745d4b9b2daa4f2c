# A key held a total

**Found by** an independent, model-written test of changes, on real processes.

**How it showed.** A daily report showed the day before beside each day, and found it by `w - 26h < v, v < w`. A table of zones gave three finished dates a second row, with no warning.

**Cause.** We first wrote that no key was proved. That was wrong. An aggregate that the other columns leave open was taken to group the rest, as in a histogram, so the key was the depot, the date *and yesterday's total*. A report with a key catches up on its whole look-back, and has no guard, since the log withholds what has come. But a change that alters yesterday's total alters that key. Any table, edit or lateness could do so, and not only one that moves a window.

**Fix.**

| the report | now |
| --- | --- |
| All rows of the smaller key are final at one time: a day beside earlier days, or a histogram | That is its key, so the log withholds all later rows, after an edit too. The proof has learnt that a day which starts no later ends no later |
| They come at several times: a day beside later days | The key stays, but nothing relies on it. The catch-up goes by its tests, and a table or a lateness gets a guard |
| Its guard | The group has the date of every day that the row joins. A guard whose group would hold an aggregate does not count, so the table is refused if there is no other |

An edit of the second kind still gave finished pairs a second row, which an independent test showed: our chains edited only their lateness. It gets 422 now. With the same windows, `handover=false` gives nothing up.

**Not chosen.** To give such a report no key at all. An aggregate can be a true name, such as the time of a parcel's first scan, and edits of those reports would then be refused.

**Tests.** `ChangesOfReportsTest.andIfARangeOfTimesJoinsItsTotals` draws ten such shapes. Without the fix, 8 of 20 chains gave a second total, and with it none of 60. Two cases in `TablesThatMoveTotalsTest`, one in `ReportKeysTest`, and three mutants.

**Cost.** A report whose rows come at several times now asks for the retention of a guard. Planning was not timed apart.

**What is left.** In seeds 11 and 41 of those shapes a true row catches up that nobody was waiting on, for a depot that the table adds. Seed 11 did so before the fix too. A later day whose total equals an earlier one's has the same key, and is withheld after a change, as its row would be with none.
