# Open deadlines were paired wrongly at a change

**Found by** `ChangesAgainstEachAloneTest`, a model-written check, in 10,297 random changes. Eight chains failed. Six are traced here. Seeds 858 and 1368 belong to [the rows that rest on other facts](w32-w34-rows-that-were-open-at-a-change.md).

We had taken them for faults of chains. Only seed 741 needs more than one change.

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 860, 1388 | A table moves a holiday from yesterday to today, and today's deadline alerts | `OpenTurns` took any new deadline for the heir of one whose tick had passed, here yesterday's | Its own guess is gone. `DeadlinePairs` pairs these as it pairs a table's |
| 1105 | An edit drops a lateness, and a listed parcel's row never comes | The same guess passed over an heir that was earlier than the first old deadline | The same |
| 740 | As 860, for a timetable whose hour changes too | A holiday was recognized only by its very deadline | A series that seems to have moved is paired again, with its `Holidays` filled in |
| 1316 | A check at midnight is put off, and the next day gets it at both hours | A window that ends at its tick passed for a report, which keeps one more tick so that no time is skipped | Not if its windows leave time out anyway, and the period stays |
| 741 | A recursion's second edit gets 422, if it falls on the end of a day | The last window of the version before was sought among joins with any later fact, which an unbounded join does not make | `WindowCut` seeks it among the facts that such a version took |

**One more** came from the new `TurnFamilies`, in 3 of their first 300 chains. A holiday did not call off the wait of a tick that a filter picks, as `x % 1d = h` does. The length of that wait is found for one sample tick. If the filter ruled that tick out, no wait seemed open. The version's last stamp now tells.

**Tests.** `OpenDeadlinesTest` has a small case of each, which fails without its fix. On real processes, each of the six kinds showed at 2e87376c2 and not after the fix.

**What would not do.** Always pairing the series with their holidays filled in loses a row where a negation picks between two rules, as `!express(p)` does. So that is only a second look, at series that have gained and lost nothing else.

**Cost.** A change that falls within the wait of a picked tick lists the ticks of a week once more. We did not time that. If it moves that tick so that either pairing is possible, it now gets 422, as it would before the tick. It used to be guessed.
