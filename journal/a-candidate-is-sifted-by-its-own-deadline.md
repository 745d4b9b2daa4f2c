# A candidate is sifted by its own deadline, and new witnesses cancel it

**Problem.** `missing_by_deadline` waits until the time in a column, and `missing_bound_by_route` for a length from a static relation.
Each cost 16 to 23 times what `missing` does on a twin, against a target of twice.

**Our first guess was wrong.** We thought that the rows were arranged, and only sifted too soon. The plans showed that they were not arranged at all.
A search in place hears of no new witness, so it looks again at the verdict, and witnesses must stay until then. With no bound on the wait they
would stay for ever, so the planner left both tables to the engine. A better delay alone would have changed nothing.

**Options.**

1. *Take the least and greatest value of the static relation.* That helps only one of the two rules, and plans are made without the static rows. Not built.
2. *Keep witnesses from the oldest pending candidate on.* One lost parcel that is due next year would keep a year of rows for every reader. Not built.
3. *Rewrite the rule into rounds of fixed waits,* with a last negation for the survivors. We wrote that out. The last negation still has no bound,
   so nothing was arranged, and witnesses were kept for the longest round as well. With 2 million facts a day, in single runs, it took 1,803 ns a fact
   and 66 MiB against 852 ns and 20 MiB for the deadline, and 1,191 ns and 57 MiB against 867 ns and 20 MiB for the route.
4. *Sift each row by its own deadline, up to a horizon, and hand the engine the later witnesses of the survivors.*

**Chosen: 4.** It adds three things to what was there.

- A cursor can go by a computed time in place of the clock (`SiftOrder`). A row falls due at its deadline, or a horizon after its clock if that is sooner.
  The horizon is a day, or the longest wait if the plan knows a shorter one. A row whose deadline is before its clock, or has no value, is due as soon as it comes.
  A row's time never changes, so the cursor still follows from the settled cut and is never saved.
- The keys of pending candidates are watched, as those of joins already were (`JoinedKeys`). A new row with such a key is handed over and cancels its candidates.
  So the arrangement keeps rows for the horizon, plus how far the negation looks back, however distant a deadline is.
- Batch operators can read an integer from a static relation by a symbol (`StaticValues`). A symbol with several values is left to the engine.

**Measured** with `costs 'variants:.*(deadline|by_route)' 21 4000000 40`, old and new alternately, three times each. The figures are the thread's CPU time
on a busy machine, as the median and range. `missing` cost 68 to 79 ns a fact in the same processes. The numbers of answers were equal.

| | before, ns a fact | times `missing` | own MiB | after, ns a fact | times `missing` | own MiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `missing_by_deadline` | 1,265 (1,255–1,410) | 17–18 | 41 | 283 (273–309) | **3.9–4.1** | 4.8 |
| `missing_bound_by_route` | 1,188 (1,159–1,315) | 16–17 | 38 | 133 (131–144) | 1.9 | 2.0 |

The shared arrangement grew from 57 to 66 MiB, since it now has the columns `route` and `due`.

**The deadline still misses the target.** Its engine is handed 4.6% of the facts, against 1.0% for `missing`. Deadlines are also spread over the whole day,
so the cursor passes over a range up to sixteen times. We have not measured how the cost divides between the two.
