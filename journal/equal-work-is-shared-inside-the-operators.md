# Equal counts and searches are shared inside the batch operators, and engines stay apart

**Problem.** Programs that differ in a threshold each counted, and searched, for themselves.

**Options.** One engine for an equal subplan would share the most. But it would need its own checkpoint, budget, suspension and start, and would tie programs' cuts together.
The operators in front of the engines save nothing and decide nothing, so we shared there.

| what | shared by | why it is safe |
| --- | --- | --- |
| a folded count (`WindowCounter`) | programs with the same tests, groups and window | each takes the totals under its own cuts (`WindowTotals`). A copy for `held` gets a counter of its own |
| the rows that an anti-join has discarded (`RefutedRows`) | programs with equal operators | a witness stays a witness. A semi-join's result can change, and is not kept |
| a key's place in another arrangement (`LookupCache`) | all programs that join the two | it holds only until that arrangement gains a row |

**A trap.** A sleeping program is woken when the close that it awaits changes. If another program has folded the new window in first, it would see no change, sleep through the close, and lose the total.
So it compares with what it saw last itself.

**Measured** with `costs '.*' 3011 1000000 60 start`, as [the figures of that time](figures-of-the-single-threaded-twin.md#a-full-window) defines it. The two builds ran once, side by side, on a busy machine.

| ns a fact, all copies together | copies | before | after |
| --- | ---: | ---: | ---: |
| `held_then_seen` | 73 | 1,642 | 741 |
| `slow_leg` | 15 | 1,609 | 972 |
| `route_load` | 18 | 1,108 | 836 |
| `losses_by_period` | 13 | 981 | 696 |
| `skipped_step` | 5 | 2,411 | 2,155 |
| `long_haul` | 5 | 2,953 | 2,874 |
| `cloned_label` | 15 | 3,379 | 3,268 |
| all programs and arrangements, live | 3,011 | 30,799 | 27,391 |
| the same while backfilling, with [the other changes](a-twin-spends-its-backfill-on-a-few-programs.md) | | 4,914 | 3,243 |

`route_load` gained less than we expected, and we did not find out why. Where programs have arrangements of their own, the cache of searches is a loss: `held_then_seen` then went from 1,110 to 1,428.

**The targets are still missed.** `long_haul` and `skipped_step` spend their time in their own engines, on the fifth and the tenth of all facts that truly match, and `cloned_label` on walking each key's rows twice.
Their copies differ in a bound inside the join, so nothing above is equal among them. Sifting once with the loosest bound would help `cloned_label`, and is not built.
