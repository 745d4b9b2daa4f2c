# A window was divided in its middle

**Found by** a model-written review of the project's own records.

**How it showed.** After a change, a daily count whose day is `t - t % 1d` had two different final rows for one day, or none. So had sliding windows, days in several zones, and windows whose width or offset is looked up.

**Cause.** Every output was divided by the clocks of its facts. The analysis knows only the range of a remainder, so it could not show where the last decided day ends. And where windows overlap, every clock lies inside one.

**Fix.** `PeriodEnds` states each remainder as a quotient as well. `WindowCut` then asks whether the clock keeps the windows apart. If that is not proved, the output is divided by its own column: the old version gives the rows up to a `WindowEdge`, and the new one those after it.
Those guards are complements, so only "no later window was final" needs a proof, and a loose bound merely makes the old rules last longer. If no bound is found, the change is refused.

We first rewrote only the remainder, which passed the two scripts and left the rest. A column that is a deadline must not divide anything, as [a shorter window](w3-a-shorter-window-lost-alerts.md) showed. So both versions must compute the column by the same formula, and wait for its window.

An independent, model-written test then showed deadlines passing for windows: a shorter service level lost alerts, and `t + (due - t) / 2` barred ordinary changes.
Now the sets of formulas must be equal and take no value from a table that differs, only an aggregate may have several, and a quotient that follows the clock is no window (`aDeadlineDoesNotPassForAWindow`).
All else is divided by its facts. So a report whose table of zones changes can again get two rows for a day, or none.

**What stays.** A row that does not wait for its window, or that shows it only by `part_of`, is still divided by its facts. So is one whose window the edit changes.

**Tests.** `DivisionTest.aWindowOfADayIsDividedAtItsEnd`, the families of windows in `ChangesAgainstEachAloneTest`, and `WindowsAcrossVersionsTest`.

**Cost.** A change of such a report takes up to nine more analyses. We did not measure them. An edge is stored with the division and with the run, in format 8.
