# Blinded programs could not be planned again

**Found by** the simulator, in its campaigns with replacements (such as seeds 2027939 and 10028180), and by planning random programs and the probes of `why` for them.

**How it showed.** A program with blinded columns was accepted, and then refused as `blinded-mixed` with a `start`, as a replacement or for a new table. That was about one blinded seed in a hundred. `why` was refused for some others.

| cause | fix |
| --- | --- |
| A negation or an aggregate tested a blinded value of its rule. The depots did that, until a guard or a copy joined more to the rule and moved it to the shards | `HoistValueTests` takes the test out, as a count of 0 or 1 that the depots work out. A lookup whose results are used is joined to the fact instead |
| A guard put a blinded atom beside the table that lists its values, so the variable became a token, and then met an open column | `MatchListedValues` lists it there too |
| Old rules had a region in a column, and waited for its depots, where the new ones have a parcel. The life of the output's table then named depots by a token | Such a table waits for every depot before it forgets a row |
| An output had parcels from one rule and `to_string(n)` from another, and `RuleSorts` did not know the latter for open values | It does now |
| A probe of `why` sent a number that it had been given, which counted as blinded once it had met a blinded value | `Blinding` tries again with the constant in its place |

The first three are tried last, and only for rules that were made from a program which has a plan. So they change no plan, and no refusal of a program as it was written.

**Tests.** `BlindedStartTest`, `LongHandoverTest`, `BlindedHandoverTest` and `MixedColumnQuestionsTest`. `SplitByTimeTest` holds the new plans against the oracle.

**Cost.** Such a run is planned twice more before it is accepted or refused. A point whose lookup is joined to a fact also waits for that fact's own depot to close its time.

## Lookups that were still refused

| cause | fix |
| --- | --- |
| A point used what a table has for a blinded value, and the rule had that value from a derived relation. To join the lookup to that relation would wait for it, and so could move a row's stamp | `ValueOrigins` gives the relation a copy with the depot and the clock of the fact that the value comes from. The lookup is joined to that fact, whose clock is never after the row's stamp |
| Such a lookup lay in a point within another, and the fact outside both | The fact is sought in every enclosing body |
| A negation looked a blinded value up among constants that a recursion begins with | `MatchListedValues` pairs them there too, which makes it a lookup of the same kind |
| Two lookups of one point shared a variable. The compiler then failed on the relation that it had made for the first, and the change got 422 | `HoistValueTests` knows its own relations |
| The probes of `why` never got any of these further rewrites, since they count as written programs | They get them (`QuestionPlan.ofProbe`) |
| A probe asked whether a count has no value, in a negation that only the shards could decide. That gave `blinded-ordered` | A count that nothing tests cannot fail, so the probe does not ask |

**Tests.** `PlansBesidePredecessorsTest`, `MixedColumnQuestionsTest`, and `BlindedLookupsTest`, which holds the rows against the oracle.
Of about 3,900 first probes for random blinded programs, 16 were refused for their blinded values. Two of those still are.
Seeds 2027939 and 10028180 pass. The program of the second was mended by the limit for each relation that is described below, and now has a scripted test. We could not make the first fail in a script.

**Cost.** Such a point also waits for the close of the fact that the value comes from, at that fact's own depot. If the value can come from several streams, it waits there for each. A probe that is refused takes one more attempt.

**What is left.**

- A lookup for the value of a derived relation is still refused if its rule lies beneath another point, or if some rule computes that value or lists it. The point above does not see the fact's clock, and could wait longer than it did. `PlansBesidePredecessorsTest` pins the listed value.
- `why` is refused if a rule tests such a count over several depots, as a tester of this fix found. The probe asks whether the test fails, which puts the lookup beneath a point. `MixedColumnQuestionsTest` pins it, and we tried no fix.
- `why` is refused if a count that the program never works out compares a constant with blinded values. `MixedColumnQuestionsTest` pins it.
- A few random programs with many quotients in their windows, 3 of 885 chains, are too complex to plan beside their predecessors. `PlansBesidePredecessorsTest` pins one, which takes three quarters of a draft's budget alone, and over 64 drafts beside its predecessor, where 16 are allowed.
  In a profile, three quarters of that time went into the lifetimes of tables, which are derived again for each placement that is tried. But the last quarter alone uses up the budget, so it would not help to remember them.
  Nor did we make those lifetimes coarser. A table may forget a row only because another drops repeats by the same bounds, so bounds of two precisions could give a false answer.

**Tried by a tester.** On real processes, 50 programs with lookups through derived relations kept their rows through a replacement, a new table, a kill and a change of priority, and no tally node's disk had an undisclosed or private value. About 1,000 generated plans gave no false or missing row against the oracle.
But `why` said `no candidate` for a row that was waiting, and for one that was among 60,000 answers: its probe also waited for the close of the fact that has the value, and was judged by the waits of the written rule. It is still refused for a threshold over such a lookup through a derived relation.

## Attempts to break it

- Seeds 10027238, 10026148 and 20026015 (the last two with `-Dtallymark.replacing=50`) and 2010059 (with 100) were still refused. `PushValueTests` made at most 64 copies of relations in all, and guards and predecessors repeat every relation. In the last attempt that limit is now for each relation, and the rounds of splitting grow with the rules. A recursion without end falls back to the old limit, so it does not use up the steps that other attempts need. `PlansBesidePredecessorsTest` and a mutant show it.
- Over 500 random blinded programs, each beside one to three edited predecessors, were all planned.
- We read the new rewrites for wrong answers and leaks, and found none. Every plan of theirs passes `LeakCheck` and `TokenCheck`, and all their work is inside the caller's budget.
- The mutant for `withNamedValues` names another test now. It still fails that test, so it is as strict.
