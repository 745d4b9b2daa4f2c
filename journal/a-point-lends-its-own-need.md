# A point enters the rules above it with the need that it has on its own

**Problem.** Context can show that less is needed than a lower point waits for. In `idle(d, t) :- ...,
!{ scan{depot: d, at: t}, hub(d) }`, only hubs' scans can change `!idle(_, t)`. But the engine holds each
`idle(d, t)` until `d` closes, hub or not. An upper point that waited only for hubs would be decided while
rows of `idle` were still pending, and would give a wrong answer. I found this by reasoning, before writing
the code. Letting the inner conditions leak out does give a wrong answer in `SubtleNeedsTest`.

**Options** (reasoned, not measured).

1. Push context down, so that the lower point waits for less as well. It then needs a version for each
   use, and cannot be shared between programs.
2. Have the engine check for pending candidates below before it decides. That is a second kind of progress
   tracking, and it would have to cross shards.
3. Make the analysis compositional: finish each point's need exactly as the engine will get it, and only
   then widen it through the rule above.

**Chosen: 3.** It gives an invariant that everything else leans on: when a candidate's need is met, so is
the need of each candidate that it depends on. That is why a cut is enough to pass between stages, and why
a temporal cycle can decide its ready candidates without looking at the others.

**`region(d, _)` counts as every depot.** Strictly, depots in no region cannot matter. But the language's
table asks for a group only when something selects it (an outer variable, a constant, a filter, a relation
of one column), and a "group" that is nearly the fleet costs a lookup and a long list in every seal, for
nothing. Conditions are still carried up from rule to rule, in case a later one anchors them.
We have since [undone this](bugs/b7-two-waits-that-a-rule-does-not-need.md): a table need not list the whole fleet.
