# An answer that needed no close waited for one

**Found by** the simulator, seed 10000842.

**How it showed.** In the simulator's seed 10000842, an answer with no need did not come while a depot was silent, nor afterwards until every depot had closed again.

**The cause.** `TickLimit` makes no tick beyond the closes that a program's rules wait for, since a rule with a tick must wait. A wait inside a count that streams satisfies the analyzer. But if the count's threshold holds of 0, the rule gives its row with nothing counted, and so with no wait.

**The fix.** `StreamedTicks` finds the plans in which an answer follows from a tick by steps that do not wait, and those have no limit. We did not refuse such rules, since a threshold from a table is ordinary, and is seldom 0.

**The test.** `StreamedTicksTest`, and a mutant.

**What it cost.** Such a program makes its ticks up to the greatest close of any depot, so a close far ahead costs it more than other programs.

**What is left.** If that rule also joins a relation which has waited for some earlier time, its ticks are still made only as far as some wait is met. The row then comes with those closes, and always before a `progress` that covers it.
