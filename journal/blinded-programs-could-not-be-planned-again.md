# Blinded programs could not be planned again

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

**What is left.** A lookup whose results are used is still refused if no atom of a stream in its rule has the blinded value. And a few random programs with many quotients in their windows, 3 of 885 chains, are too complex to plan beside their predecessors. `PlansBesidePredecessorsTest` pins both, and we wrote no fix for either.
A lookup that was joined to a derived relation would wait for that relation, and so could move a row's stamp past the end of its version. The steps of the costly plans are spread over five passes.

## Attempts to break it

- Seeds 10027238, 10026148 and 20026015 (the last two with `-Dtallymark.replacing=50`) and 2010059 (with 100) were still refused. `PushValueTests` made at most 64 copies of relations in all, and guards and predecessors repeat every relation. In the last attempt that limit is now for each relation, and the rounds of splitting grow with the rules. A recursion without end falls back to the old limit, so it does not use up the steps that other attempts need. `PlansBesidePredecessorsTest` and a mutant show it.
- Over 500 random blinded programs, each beside one to three edited predecessors, were all planned.
- We read the new rewrites for wrong answers and leaks, and found none. Every plan of theirs passes `LeakCheck` and `TokenCheck`, and all their work is inside the caller's budget.
- The mutant for `withNamedValues` names another test now. It still fails that test, so it is as strict.
