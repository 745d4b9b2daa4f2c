# Waits that were too short

**Found by** a model that attacked [the fix for waits with no value](a-wait-with-no-value-hid-others.md), by reading and with two new generators.

We attacked [the fix for waits with no value](a-wait-with-no-value-hid-others.md) by reading, and with two new generators. `OddPrograms` computes windows, heads and depots from the facts.
`NearMisses` makes small edits to the shapes that the planner looks for. Five faults came out. None needs a failure, and each needs an unusual rule.

| how it showed | cause | fix |
| --- | --- | --- |
| False answers from a negation of a relation with `!{ move{at: u}, u = t, t + n <= u }`. Lost ones around a replacement | The planner made `u` and `t` one variable after the analysis, and derived that point's need again. Its candidates then waited longer than the negation above them, and the guards of a start or an end, believed | The analysis begins by making equal variables one |
| False answers, if one rule of a relation had `t + 1` in a column and another `max(t + 1, t + 4 / n)` | The greater was taken as a bound for all rows, but it has no value for `n = 0`, and so asked for no wait. Waits were merged and widened in the same way | A merged bound must have a value wherever either had one. If need be it counts as the earliest time where it has none (`Order.either`, `Order.impliedBy`) |
| Early answers beside `if(n = 0, t, 4 / n)` | That a conditional has a value was taken to show that both branches have one | `PartialCalls` looks only at the condition |
| An ending version lost a row whose negation named the depot `cat("d00", to_string(2 / n))` | With no name nobody is awaited, but the guard of the end went by the wait's time | A computed name is treated like a group, which may be empty |
| With a `start`, a row that follows from constants alone was lost if its window had no end | Such a wait was taken to give every row a stamp | It no longer is |

**Test.** `ComputedWaitsTest`, one case in `EndTest` and one in `StartTest`, with a mutant for each. `UnusualProgramsTest` runs both generators.

**Tried besides.** With the fixes, about 7,000 programs of these generators kept every promise against the oracle, about half of them also with a start, an end and a split, and some 1,600 with blinded parcels.
So did 150 seeds of the simulator that deployed them. Two blinded programs that compute `min(p, p)` or `max(c, i)` of parcels were accepted for one layout or start, and refused for another.

**Cost.** A recursion whose waits keep growing and may have no value can now be refused as `unbounded-need`. `explain` may name a variable by another that it equals.
A plan that an earlier build stored is [made again](w1-old-plans-kept-their-faults.md) after the upgrade.

## Attempts to break it

- We read the passes that rewrite rules after needs are derived, and found one more relative: [blinding shortened a wait](blinding-shortened-a-wait.md).
- **A needless refusal.** A bound that had been given a value could not be compared with the next rule's. So three rules, or more than 64 waits, were refused as `unbounded-need` where two passed. `ComputedWaitsTest` has both, and a recursion that is widened.
- **Another.** With a `start`, an output that holds a constant, parcels and open values in one column was refused as `blinded-mixed`. `SplitByTimeTest` has it. A rarer shape is still refused, and `BlindedStartTest` marks it `@KnownBug`.
- `LayeredPrograms` puts a derived relation in the place of a stream, and a negation or an aggregate above the output. About 4,000 of its programs kept every promise, a third of them blinded and most also with an end.
  The oracle fails on a few aggregates of an outer variable, and once read a name in a negated atom otherwise than the compiler, which takes it for the witness of a `min`.
- The needs and refusals of about 180 programs from the examples, the documents and the benchmark are those of commit 08e68a77, with and without a start.
- The changes to `LookBackTest`, `SchemaGrowthTest`, `UndefinedResultsTest` and the oracle only add to what is checked.
- `FreePrograms` lets any kind of subgoal stand in any body, also with times in days. About 9,000 of its programs were judged, some with a start, an end or blinded parcels. They found only [rows that a start lost](a-start-lost-rows-that-wait-for-nobody.md).
- The four generators' programs also ran in families of near misses: about 7,000 families on a twin's shared arrangements, and 1,300 on whole simulated fleets, with late deployments, starts, restarts, float and unsigned columns, and parcel numbers that differ in one byte. None gave a wrong, early or late answer.
- We read `PlainGuards`, `PointOrigins` and the bound on the rounds of `Blinding`, and found no wrong step. The edges of days, weeks, months and years are consistent at every change of every zone from 1970 to 2039.
