# An edit dropped a table's guard

**Found by** an independent, model-written test of the core, on real processes.

**How it showed.** A table moved a depot west after Monday's total, so Monday was open again. One edit of a filter, just after the table or just before it, and Monday got 636 and then 1044. So it did with no edit, if the zone came by way of two tables and the second gained a row.

**Causes.** A run guarded only against versions with its own rules, and the edit's own check looked only at the version that it replaced. And the lookups on the way to a wait counted only if no changed table fed that wait directly. Between the first version and the third both tables differed, so only the harmless one was looked at.

**Fix.** Those lookups always count. A guard may now carry the earlier version's text, and derives that version's groups by it. That is done only if both texts' totals wait alike under the same tables, since other windows make other groups. If such a guard is needed and cannot be had, or one that the program has would be lost, the edit or the table gets 422.

| other option | why not |
| --- | --- |
| Derive the old groups by the new rules | It withholds the total of a group that the old filter passed over |
| Refuse every edit within a look-back of such a table | An edit and a table on one day are ordinary work |

**Tests.** Five in `TablesThatMoveTotalsTest`, with three mutants, and `ChangesOfReportsTest.alsoIfItsFilterIsEditedBetweenTables`.

**A regression.** The refusal was found anew at each change, so an edit that was made with `handover=false` barred every later table for a look-back. An independent test showed that. Such a change now settles it for all versions before it (`onceThatIsAcceptedLaterTablesPass`, with a mutant).

**A wrong guess.** We first asked that both versions name the same tables. A version names only those that have been replaced, so the first table of a fleet had no guard. The chains found that in 3 of 45.

**The judge changed.** It asked for one total for each day, and also for the withheld row, since it knew groups only across equal texts. It now knows them across texts that differ in a status alone, if their tables differ too. An independent review asked for that last condition.

**Cost.** Such a run stores the earlier text once more.

**What is left.** An edit that alters the windows too has no guard, and is refused while they may be open. In seed 57 of those chains a table gives a true row from before the program's start, with no edit.
