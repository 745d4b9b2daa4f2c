# Needs are symbolic upper bounds, not a matrix of differences

**Problem.** An answer must come at exactly the close that meets its need, so a bound that is 1 ms too
large is a visible fault, and one that is 1 ms too small is a wrong answer. Bounds pass through
`bucket`, through `due` columns, through `min(a, b)` and `t + x`, and through recursion.

**Options.** The first three were only reasoned about.

1. A difference-bound matrix (`x - y <= c`). Closure and join are textbook, but `bucket(u, 1h) =
   bucket(t, 1h)` becomes `u <= t + 1h - 1`, up to an hour late, and `u <= t + x` cannot be said.
2. Polyhedra with an extra integer variable for each bucket. Exact projection over the integers is
   exponential, and the result is a formula, where the engine needs a term that it can evaluate.
3. An SMT solver. It can check a proposed bound but does not propose one, and a time-out would make
   the plan depend on the machine.
4. Propagate *terms*. Each variable, bucket and `min` holds a few upper bounds over the known variables,
   in a normal form (`Linear`); a lower bound is an upper bound of the negative.

**Chosen: 4.** `BoundsProperties` checks it against arithmetic: sound on random inequalities, and exact
on random chains of shifts and buckets. The 11 Northgate programs, analyzed 300 times each, took 0.8 to
1.1 s once warm (one thread, shared machine), so about 0.3 ms for a program.

**What each part is worth.** One change at a time, on the 3,000 programs `RandomCases.of(0..2999)`.
Times are single cold runs on a shared machine, so only large differences mean anything.

| variant | programs whose needs or verdict change | analysis of all 3,000 |
| --- | --- | --- |
| as built | | 5.0 s |
| fuel without limit, instead of 12 tries for each inference | 0 | 5.2 s |
| widen after 40 changes, instead of 4 (invariants) and 6 (waits) | 0 | 4.8 s |
| let a bound use the same inequality twice | 51 | 7.5 s |
| no invariants between the columns of derived relations | 167 | 3.4 s |

So the limits cost no precision on programs of that size. Lapping a cycle of inequalities is harmful:
`t < u, u <= t + x` breeds `t + 2x - 1`, `t + 3x - 2` and so on, all true and all useless.

**Two things that turned out simpler than planned.**

- "Is a multiple of an hour" needs no domain of its own. It is the bound `w <= bucket(w, 1h)`, and joins,
  widens and instantiates like any other. The price is that plans say `bucket(w, 1h) + 1h - 1` where an
  analyst expects `w + 1h - 1`; `explain` simplifies it where the rule proves the two equal.
- Known variables get derived bounds too. Otherwise a relation with two rules, only one of which has
  `a <= b`, loses that fact in the join of invariants before a query by `b` can use it.

**A wrong guess.** I first dropped any bound of more than 12 leaves. Forty layers of alternating
`bucket(t, 7)` and `bucket(t, 11)` were then refused as unbounded. Now such a bound gives up its buckets
for the line above them: no longer exact, still a bound.

**Known limits.** A recursion that needs more than six rounds to show its bounds is widened, and may be
refused: rotating 8 time columns is accepted, rotating 30 is not. A bound that depends on the contents
of a static relation (the longest deadline in a table) is not a term, and is not found.
