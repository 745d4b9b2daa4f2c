# W32 to W34: rows that were open at a change

**Found by** independent, model-written attempts to break the fixes of formats 8, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A table that listed or unlisted a parcel lost its alert, if a second rule had `!promise(p, _)` | A rule on facts passed for unchanged if its text was | [A bridge](../versions-overlap-unless-a-clock-is-shown-to-divide-them.md) |
| An edit from arrival to pickup lost a row that both versions give | Each version's fact lay in the other's time | The new version reads back |
| A new holiday was ignored once another deadline of that day had passed | The clock gave the day's tick to the old version | `OpenTurns` divides those deadlines one by one |
| An edit from ticks to a calendar lost a day | Ticks were compared only if a filter picked them | They are compared with a calendar in any case |
| A sliding count with a rule for zeros got two counts | `WindowCut` gave up if a rule had no fact | `ListedWindows` compares the windows themselves |
| So did a window whose zone or width came from a changed table | It gave up if the formulas differed | The same |
| A timetable that moved by over half its period was read as the opposite move | Nearness alone paired the deadlines | Turns with the same tick are one. A table has no ticks, so a move across midnight by over a twelfth of the period is refused |
| A table dropped the open rows of a minimum that is bounded by `due` | Its witness passed for a join with no bound | The span and the last wait come from the minimum as it was written |

**Tests.** `RowsOpenAtAChangeTest` has them on a simulated fleet. `ChangesAgainstEachAloneTest` now puts programs together from parts.
Before the fixes, 32 of its 480 such chains lost a row, counted a window twice or answered a deadline that was called off.

That test owes no row that was final for the new version by the change, and for which the old one still lacked a fact. That is [W45](a-row-with-no-time-falls-between-versions.md). It counts those rows.

## The checks

These had [become weaker](../checks-that-changed-with-formats-8.md).

| check | what it now demands |
| --- | --- |
| `Tenure.mayGive` | A kept row is in the division's list, with its deadline. One from tables alone is also owed |
| `Tenure.forRow` | No window beyond an edge is final by the change. `DividedVersionsTest` also demands that an edge leave no fact to nobody |
| `VersionModels` | An output lacks a clock only after an edit that makes some row need a fact |
| `PassedOverTest` | Refused changes are made and judged too. No parcel has fewer deadlines decided than both tables give it |
| `SlidingWindowStampsTest` | Two more cases show that the old version delivers what it holds |

The oracle takes from the product whether a version reads back, and then owes those rows. It allows a bridge's row only if its own model of the next version passes that row over.
