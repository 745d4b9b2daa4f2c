# A run derives again which groups have had their total

**The problem.** The log withholds a second total by [the row's key](a-key-needs-a-proof.md). A row has none if it shows its day by a weekday or by a start that moves with the zone, or if it hides what groups it, such as the pickup from which a count runs. A table that put off the end of such a window gave the group two totals. A longer lateness did too, so that edit got 422, even for the same text after the schema's lateness had grown.

| option | why not, or why |
| --- | --- |
| Begin the table when no group is between its two ends | A window for each parcel has no such time, and the table would wait for one analyst's report |
| More kinds of key: a weekday within three days, a start within twelve hours | A case for each label, and none for a hidden group |
| Carry the group in each answer, unseen | The wire, the log and its copies would all change. And the answers that an earlier build gave have none |
| Leave out each fact whose old wait had ended | It loses a row if the old version gave none, as under `n > 1`, or when only a late fact makes the group |
| **Derive again what the old version gave, and leave those groups out** | Chosen. It withholds a total only where an earlier one follows from the same facts |

Only the last was built.

**How.** A run's scope lists its `Forerunner`s: up to twelve earlier versions ([at first four](bugs/guards-ran-out-after-four-tables.md)) with the same rules, each with its tables, its lateness and the times between which it gave rows. `GivenTotals` writes a relation of the groups that each gave, and a negation of it into each way of the output. So the plan follows from the source and the start point, and a resume, a resharding, a question and a trial all get the same guard.

`TotalGroup` says what a group is: the row, and what its aggregates take from outside, less the values that the changed tables feed into a wait. A day's edge counts as its date. `ReportKeys` must then prove that longer row a key in both versions, or there is no guard.

**Windows that become longer** are another matter, since to withhold the long one leaves facts uncounted. `ListedLengths` puts each pair of an old and a new length into the rules, and the table then begins where both windows do, as an edit does.

**What went wrong on the way.**

- A version that shortened a wait had given its totals by catching up, so undoing that table doubled them. A forerunner now names its predecessor, and the groups that this had open count as given.
- The copy of the old union of punctual and late facts passed for the run's own lateness. We first left out forerunners with a longer one, and the checker found a doubled day within 75 chains. The copy is now an ordinary relation.
- The proof of keys takes no time from a table as fixed, so a count from a pickup to its listed deadline had no guard at first. In a group the pickup says which window is meant.
- A guard is a wait too. Where a table shifted a window, the analysis could not bound it by the forerunner's end, so a finished row counted as final after the change and came again. New chains found that after the first fix was in. The copy now bounds each fact's clock, and a guard that is not shown to end by the change is dropped.
- Equal dates give the analysis no bound, so the guard read all history. It spells out that the two times are within 26 hours.

**Cost.** Only a report with no key whose wait a table or a lateness has moved gets a guard. It evaluates its rules once more for each forerunner, over the facts around the change, and reads up to 26 hours further back, or 51 for a label. Each later row costs one lookup in a relation that no longer grows. A table that only gains rows makes no guard. None of this was timed.

**What is left.** [Minima and windows that only a table dates](bugs/tables-gave-second-totals-in-silence.md) got their guards later. [One that leaves the windows alone](bugs/an-edit-dropped-a-tables-guard.md) keeps them. An edit that moves a window has none, for which "the same group" would be a guess, so it is still refused. `why` does not know of the guard, and calls such a total derived.
