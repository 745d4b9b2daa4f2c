Replaced by [a change stops the old version](a-change-stops-the-old-version.md).

# A division is proved pair by pair, and an overlap compares nothing

**The problem.** [The last attempt](versions-overlap-unless-a-clock-is-shown-to-divide-them.md) claimed to accept only what it had proved. But it proved that each *fact* is decided, and left away the waits, the tables' rows and the row itself. Where even that failed, three more conditions led back to the bare clock: a recursion, a bound off site, and an aggregate in the row.

**The decision.** A clock loses a row only if the old version derives it just from later facts, and the next just from earlier ones. `SharedFacts` rules that out for each pair of an old and a new way to derive a row, in one of two ways:

- The row tells on which side its facts lie: it shows a fact's clock, or a window that ends at the dividing clock (`RowShape`).
- One version picks all the facts that the other does. `Picking` sets aside the subgoals that depend on the row alone, since both versions give that row. `Implication` maps the others, negations and aggregates too, and `Inclusions` compares the rows of changed tables.

Anything else overlaps. If an overlap could give one fact two different rows, or the clock one group two totals, the change is refused.

**Chains.** A widening loses nothing by itself, and nor does a narrowing. One after the other they are a swap. So a division records that it widened (`PassedOver.widens`), later ones inherit that, and a narrowing after it overlaps, which clears it.

**The overlap** of rows with no window is now only a choice of clocks. The old version keeps the facts up to the change, and the new one reads back. Before, the old run evaluated the new rules over all history, and gave the rows that it met there.

| option | why not |
| --- | --- |
| Keep that meeting | It is exact, but the new rules' past rows must leave the depots to be met. With a stricter proof, each daily table would have sent all history. It cannot work under `offsite` |
| Read back at each widening, and record nothing | A row that was final for the added rule, and open for the dropped one, is still lost |
| Prove only the columns that name a parcel | Two depots that swap their regions lose a row that both tables give |
| Divide a count by `due` at a value of `due` | A scan may come at any time with a past `due`. The old version would never end, or that group's row would be lost |
| Give such a count to the version in force when it is final | The same scan gives a closed group a second total. This is what `--no-handover` accepts |

**What it costs.** In an overlap the replaced rules decide their open candidates, so they can alert for one more wait. A table that swaps two depots' regions can give an open row under each. Two kinds of change are newly refused. We measured no time or memory.

**What is still taken on trust.** A column that the two versions compute differently is left out of the proof, and so is a value that is computed from a changed table. Two such rows from different facts are equal only by chance, and that row is not owed. Rows of ticks and tables alone are still paired by `MovedDeadlines`.

**Taken back.** An independent, model-written test found that the first build answered each open parcel twice after a table of window lengths, and refused the undoing of an edit, and a second table of regions. Where a change gives the same candidates other values, `OutputCut.onlyRevalues` therefore leaves it to the clock again. Each fact is then decided once, but a row that the versions derive from two different facts can be lost, which `aTableThatSwapsTwoShownNumbersKeepsBothRows` pins as a known bug. Nor does a count by `due` bar a table if its row shows a name from a fact, so it can get two totals. Only comparing the versions' rows could have both, and that sends them off site. [Changes of values have since got proofs of their own](bugs/a-change-of-values-lost-open-rows.md).

**Wrong at first.** The planner's rewrite of bounded minima made a change of their bound look like a swap, so the proof reads them as written. The first scan by `t = min u` was taken for a total. A table that only shortened a wait overlapped, and a later question repeated rows from before its start. A bridge between two recursions took seed 335 of the simulator past its time, so large ones overlap only by clocks, and can lose a row of the open window that was final for the new rules. And every edit of an unbounded join with a computed column was refused, although such joins may already get a row from each version.
