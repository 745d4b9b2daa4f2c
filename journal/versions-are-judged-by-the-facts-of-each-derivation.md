Replaced by [A change is judged by goals](changes-are-judged-by-goals.md).

# Versions are judged by the facts of each derivation

The oracle and the checkers here were model-written, apart from the code that divides versions and at the same time.

## The problem

Going from a window of 24 h to one of 12 h lost 12 of 29 alerts, and every checker passed. They had two blind spots.

- They compared whole rows. A row that shows its deadline differs between the versions, so no row "that both derive" was missing.
- The simulator asked the analyzer which outputs might have a gap (`Boundary.withGap`), and excused those.

The new rule divides each output at a clock C: *a version gives the derivations that have some positive fact in its stretch, and were not final when it began.*
Only a toy model had tried it.

## How the oracle knows a derivation's facts and its final time

| option | why not, or why |
| --- | --- |
| Rewrite the source with guards, and run one engine | That is the product's own method, and would share its mistakes |
| Evaluate the analyzer's needs for each binding | Exact, but the checker would again take the analyzer's word |
| Try facts at every later clock, to see which could remove the row | It finds when the row is truly safe, which can be earlier than its documented need. Not built |
| **Read the wait off the rule, and give bounds where that fails** | Chosen. It shares only the parser |

`Derivations` walks the naive model, and keeps four things of a derivation: whether a positive fact is in the stretch, its last positive clock (sure, and possible), and bounds on its final time.
So a row has few, even in a recursion. `Tenure` is the rule itself. It says *must* and *may*, which differ only where the bounds do.
With a valid C, the final time hardly matters: only for ticks, a `start`, `handover=false`, and rows with no fact.

`FinalTimesTest` holds the bounds against an engine's stamps. On 200 programs of each kind, they were exact for 401 of 662 rows of arbitrary programs, 569 of 994 of windowed ones,
and 787 of 987 of those that negate indirectly. For the rest, the simulator asks one engine that runs the *undivided* program when the row is final. It never asks whose the row is.

Three of my guesses about waits were wrong. A tick under a negation rounds the wait down. From comparisons that cannot all hold, the analyzer may prove any bound.
And in an empty window such as `t + 1 < u, u <= t + 1`, my bounds fell with every round. The oracle now calls all three unknown.

## The definition, tried by subject

`VersionDefinitionTest` runs no analyzer and no engine. Each line is 150 chains of two to four versions over 60 parcels, with waits of 1, 3, 12 or 24 and hours of 10.
A subject, a parcel or an hour, is *lost* if every version has a row for it and none gives one. The old rule is shown without its hand-over of equal rows.

| rules | subjects | by final time: lost / twice | at the earliest C | at C = T |
| --- | ---: | ---: | ---: | ---: |
| an alert that shows its deadline | 4,769 | 262 / 229 | 0 / 0 | |
| that, a wait from a table, and a join | 3,520 | 161 / 282 | 0 / 297 | 0 / 297 |
| a threshold with no window | 2,931 | | | 0 / 0 |
| the worst depot of each hour | 1,643 | 117 / 88 | 0 / 0 | |
| an hourly count, whose filter changes | 1,226 | | 0 / 0 | **5** / 54 |
| those two, and ticks | 1,553 | 94 / 78 | 0 / 0 | |
| ticks, of which some are final within their period | 3,150 | | 0 / 96 | |
| the hourly count, and such a tick | 1,545 | | **13** / 59 | |

The last line is the case that the definition calls no answer: the old rules derive the hour only from facts after the change, and the new ones had made it final before.

My first run took for C the least clock that *the facts at hand* did not refute. It lost 9 of 16,437 hours of the worst depot, because that clock can fall inside an hour.
So a valid C is not enough, and it is not only a matter of taking effect early: **C must be the edge of the window.**

## The gaps, and what became of them

All but the fourth were found by reasoning.

| gap | outcome |
| --- | --- |
| A dispatch before C, whose `count : { scan } >= 3` is reached after it, belonged to nobody, even if the text stayed the same | The members of a streaming threshold are positive facts |
| A row with neither fact nor tick, such as a listed parcel that is not scanned by `due + 24h`, is lost when that wait shrinks | I proposed that every version give all such rows. That would repeat old alerts and read all history. Instead the old version goes on for the difference. The oracle takes that time as an input, and does not check it |
| With `handover=false` and C = T, the new version dropped all open candidates, which it used to take | After `handover=false` it has no lower clock |
| A clock inside a window loses a group, or answers it twice | The check of real fleets knows the earliest clock of each of its shapes, and demands just that |
| Is the witness of a `min` or a `max` a positive fact? I said no, and the plans said yes, in 3 of 600 chains | Yes: the row shows its columns. Either reading gives each derivation to some version |

## What the checkers take on trust, and how they check it

They take the list of versions and its clocks. Each clock must lie between the previous one and the change, and no derivation of either version with a later fact may be final by the change.
Only a request may give candidates up. A table that changes a program's rows must begin a version, and one from before the start must be listed if it owes a row.
`VersionModelsTest`, `checks/promises/test_starts.py` and the forgeries break these in turn.

Where the oracle cannot bound the span of a join, as in any recursion, it allows an old version's derivations with facts beyond C, and does not demand them.

## What the first runs found

No wrong or lost row, and no invalid clock: in the 412 simulator seeds that ran to their end with every seed drawing changes, in 1,200 chains of corner cases,
and on real fleets under faults (`versions` of `checks/run.py`; `calm`, `unusual`, `starts` and `no-handover` of the promise check).
Eight more seeds failed: seven by faults of the simulator itself, which are mended, and one by its time limit on a loaded machine.

Listing the clock of each cookbook program and of each program of the checks found two faults that no judge of rows could, since a later clock is still valid.
Calendar days were divided at T, so that an edit gave two counts for the day. And a version that waited until a fact's `due` never ended.
