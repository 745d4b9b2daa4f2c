# Reading rules, and lowering them to one small form

**Problem.** The analyzer has to reason about time bounds and owners through every construct of the language, and any
analyst may send any text to a tally node. So the front end must leave few constructs, keep Soufflé's meaning, and never
throw or hang.

## Few constructs

What comes out is one head over a conjunction of five literals: atom, comparison, range, negation, aggregate. These choices
were reasoned, not measured.

| sugar | chosen | the alternative, and why not |
| --- | --- | --- |
| `;` | multiply out, at most 1,024 alternatives | a helper relation for each disjunction is linear, but a branch such as `t < u` has no bindings of its own |
| witness | the aggregate, a copy of its body, and `target = result` | a witness in the engine is one more operator whose needs must be proved |
| `held(p) @ t` | the last insert before `t`, and no delete after it | "some insert" gives the same answers, but leaves the inserts outside any point, and the language says that they count toward the need |
| `!a(1 / x)` | compute outside the negation | inside, a division by zero would make the negation true |

Each clause goes through expand, scope, type and lower. Scoping comes before typing because two local variables with one name may have different types.

## Soufflé's scoping, by experiment

I expected "bound outside means outer", and that `_` depends only on the number of atoms. Reading Soufflé's aggregate analysis
and running it on small programs showed otherwise. With `a` = {1, 2, 3} and `b` = {(1, 10), (1, 20), (2, 10)}:

| rule | Soufflé | here |
| --- | --- | --- |
| `a(x), n = sum x : b(x, _)` | 4 for every `x`: the target's `x` is a new variable | the same, with a warning |
| `a(x), n = sum x * y : b(x, y)` | 0 for every `x`, which looks like a slip in its renaming | `x` is local, as above |
| `a(x), n = sum x + y : b(_, y)` | an error | `x` is outer, since `max u - t` is a natural thing to write |
| `count : { b(x, _), !a(x + 5) }` | 3: a negated atom is not a second atom | the same |
| `count : { b(x, _), x < count : a(_) }` | 2: an inner aggregate is | the same, with a warning |
| `count : { b(x, _), y = range(0, 2) }` | 4: `_` is not counted | 6, by our stated rule |

Its `aggregate_witnesses` case also has a witness that reaches out of a `min` through a `count`. We allow that when the `min` takes nothing from the
`count`, by placing a copy beside it. And its `bad_regex` case runs with a malformed constant pattern, so that is a warning and not the error I first planned.

The checker accepts 112 of Soufflé's evaluation cases. It refuses the rest by feature name, except `math`, which Soufflé has disabled too.

## A grammar that does not look ahead

Atoms and calls look alike, and so do `(a; b)` and `(x + 1)`. The grammar reads each pair as one form, and the tree builder sorts them out.
One unbounded lookahead was left, `min(a, b)` against `min (a) : ...`, and I assumed that the nesting limit covered it. It did not: ANTLR predicts
before it enters a rule, so it read the whole nest at each level. Marking the function form in one sweep over the tokens fixed that. Time to
refuse nested `min(`, one run each on a shared machine:

| depth | ANTLR predicts | marked first |
| --- | --- | --- |
| 1,000 | 199 ms | 10 ms |
| 10,000 | 3,758 ms | 46 ms |

Statements are parsed one at a time, and the first error ends one. ANTLR's own recovery leaves half-built nodes that every later pass would have to expect.
After a bad rule the other rules are still checked; after a bad declaration they are not, since that would mostly report the missing name.

## One budget

Sugar multiplies: heads by alternatives by columns by copied bodies. A limit on each factor still allows an enormous product, so all passes over
clauses draw on one count of steps. It counts work and not time, so every node accepts the same programs.

## Fuzzing

With `jazzer-junit` 0.30.0 on the class path, JUnit 6 failed to discover any test, and I did not find out why. The tests have two seeded fuzzers
instead: one mutates the tokens of the examples, and one generates tangled rules, because mutation seldom reaches scoping. Both check that whatever is accepted
is bound, typed and renamed apart. 300,000 inputs from each found nothing (`-Dfuzz.inputs=300000`); an ordinary test run uses 20,000. Neither is guided by coverage.
