# One number orders a temporal cycle

**Problem.** Recursion through a negation is allowed if time strictly falls *around the cycle*. The fall
need not be at the negation: `a(t) :- s(t), !b(t). b(t + 1h) :- a(t).` is fine. And two negations can tie:
with `a(t) :- s(t), !b(t). b(t) :- s(t), !a(t - 1).`, `b(t)` must be decided before `a(t)`.

**Options** (reasoned, not measured).

1. Demand `<` at the point itself and `<=` everywhere else. Simple, and refuses both programs above.
2. Give the engine a pair, time and rank. Its queue and its snapshots would need a second key.
3. Solve for a potential. Bound the rise of time along each edge, add 1 for an edge through a point, and take
   longest paths. The result is an offset for each relation. If a cycle has more points than it loses
   milliseconds, first multiply time by the number of relations plus one.

**Chosen: 3.** The engine sees one term, nearly always the head's time as it is, and equal values are
independent. It also accepts a rise that a later fall outweighs, at no extra cost.

The time column of each relation is found by a bounded backtracking search. A `number` column may serve only
if a stream or a tick is beneath it. Otherwise `win(n) :- ..., !win(n - 1)` would pass, which Soufflé refuses
and in which no time falls.

**Not accepted.** Cycles that fall only lexicographically, or in one column on one way round and in another on
the other. Each is refused with the cycle, and with the edge on which time may rise.

**A test that could not fail.** With every offset forced to 0, the first version of `SubtleNeedsTest` still
passed: its tied program happened to come out right anyway. With the mirrored program and one whose
points look ahead and back, that change gives wrong answers in both.
