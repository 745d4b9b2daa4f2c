# A small program was too costly to plan again

**Found by** the simulator, seed 2000633.

**How it showed.** The simulator's seed 2000633 spent most of two minutes in the analyzer. A program of four rules was then refused as too complex, when it was added across a change of a table.

**Cause.** Nothing hung: all of that work was within the budget of steps, which is 16 drafts for a version with one predecessor. The program has buckets of three widths within one another.
Nine tenths of the steps went into comparing such bounds for the lifetimes of tables. The same comparisons were made for each of the 53 rules that guards had made, and again for each of four attempts at blinding.

**Fix.** `Order` remembers what it has proved while one program is planned. That program takes a quarter of the steps, and its plan is the same.

**Test.** `PlanningCostTest`.

**Cost.** Up to 16,384 proofs are kept while a program is planned. The budget is still finite, so a draft that only just fits can be refused with a start or a predecessor.
