# Judging the engine with random programs

**Problem.** The analyzer, the planner and the engine all lean on one analysis of time bounds. If
that is wrong they agree with each other, so tests built from their parts prove little. Other people's
programs will be run, and the mistakes that matter are one millisecond or one depot wide.

## The evaluator

It interprets the syntax tree, and shares nothing after the parser. The hard part is recursion
through negation. Both options were only reasoned about:

1. Find the time that falls around the cycle, and evaluate in its order. That repeats the analyzer's
   reasoning, and would repeat its mistakes.
2. Assume that the cycle's relations are empty, derive what follows, assume that, and repeat until
   nothing changes. If time falls, each round is right up to a later time. It needs no analysis.

**Chosen: 2.** It is slow, but 2,000 cases took 7.6 s, generation and analysis included. The evaluator is
itself checked against answers worked out by a model, and against clingo on the Northgate programs.

## The generator

Programs are written as text, so the parser and checker are under test too. The generator tracks for
each relation a column that bounds all clocks beneath it, which is why 95% of its programs are
accepted. Domains are tiny (three parcels, three depots, 16 milliseconds), so that bounds are met exactly.
Seeds and a shrinker of our own were chosen over jqwik's, because the simulator needs the same cases
from main code, and because a shrunk history must stay one that a depot would accept.

The adversary that tries to undo an answer is held back only by that answer's *need*, not by what
happens to be closed. So the seal that a subscriber is shown is tested as evidence.

A need that is too large breaks no answer, so a second generator builds programs from parts whose
need the language's table states, and demands that need exactly.

## Campaigns

`-Dtest=RandomProgramsTest -Dtallymark.seed=S -Dtallymark.cases=N`. The code changed between rows, and the
generator after the second, so old seeds need not replay. A case counts if it was accepted and judged.

| layout | seeds | judged | failures |
| --- | --- | --- | --- |
| one process | 0 to 4,999 | 4,495 | 0 |
| 1 to 3 shards | 0 to 4,999 | 4,494 | 1 |
| one process | 10,000 to 24,999 | 14,221 | 1 |
| 1 to 3 shards | 30,000 to 38,999 | 8,512 | 0 |
| 1 to 3 shards | 50,000 to 64,999 | 14,230 | 2 |
| 1 to 3 shards, long histories | 100,000 to 101,999 | 1,860 | 0 |
| one process, long histories | 110,000 to 112,999 | 2,733 | 0 |
| known needs, one process and 2 shards | 0 to 4,999 | 10,000 | 0 |
| one process, after the last fix | 210,000 to 215,999 | 5,665 | 0 |
| 1 to 3 shards, after the last fix | 200,000 to 203,999 | 3,778 | 0 |

Of long histories, 3% were left out because a cross product made them too large for the evaluator.

Of the 154 cases that Soufflé's `tests/evaluation` lists, `bin/souffle-suite` passes 112 and skips 42,
each for a feature that the language leaves out by name. At first 109 gave the right tuples.

## What was found

`FoundProgramsTest` and `EvalCommandTest` keep each of these.

| found by | fault | effect |
| --- | --- | --- |
| random | `m = max t : { move(p, t) }, held(p) @ m` took `p` for two variables | **wrong answers** |
| Soufflé | the copy of a body that binds a witness stopped the aggregates inside it from counting | **wrong answers** |
| Soufflé | RE2 reads `o{x}` as plain text, where Soufflé sees a bad pattern | an extra answer |
| Soufflé | `magic_samegen` asks one question of a relation of 358 million tuples | out of memory |
| random | candidates were ordered by a value that only their own aggregate gives | a crash |
| random | three allowed uses of a private column got plans that would have sent it | refused by the planner's last check |

No case showed an early answer, a late one, a dishonest stamp or state forgotten too soon.

## Where the judge was wrong

- It counted `_` in an aggregate with one atom and an inner aggregate. Soufflé, when run, does not.
- It could not order the state read above at all, and threw.
- It expected needs that were not the least: above a `bucket` a bound can be rounded down, and a positive
  read `held(p, _) @ t` binds the depot itself. The analyzer was right both times. Those two shapes are now
  left out of the known needs, and are judged only for safety.
- The mutations that forget state early seemed hard to catch (19 s and 32 s of cases). The likely cause
  was that a comparison with a second engine threw first, and that verdict does not count for them. With the
  model checked first, and a denser generator, all four mutations take 14 s together.

## Not covered

The evaluator lacks `unsigned`, shifts, powers and most string functors; only Soufflé's cases test
those. Times near the ends of 64 bits are not generated. Soufflé does not count `_` in
`count : { e(x, x, _) }`; we follow the language's stated rule, and do.
