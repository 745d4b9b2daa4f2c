# Rewrites never change a need, and forgetting follows the need that is there

**Problem.** The planner projects, splits, moves literals to depots and restricts recursion. Deriving
needs afterwards would make an answer's label depend on the layout, and differ from what `explain` said.
But `complete` and `spent` must describe the rewritten steps. If those came out earlier than a `Decide`
really fires, its results would arrive after their table was complete, and be dropped as repeats: a lost
answer, with no error. I found this by reasoning, before writing the code.

**Options** (reasoned, not measured).

1. Derive everything from the rewritten program, and test that needs are unchanged. Every rewrite would
   have to be exactly transparent to the analysis. Pushing demand is not: it narrows needs.
2. Keep a shadow copy of the written program beside the steps, for the points to read. Sound, but it
   doubles the program, and the analysis has to go round temporal cycles again.
3. Take each need from the point as written (`Draft.asWritten`). For lifetimes, replace the point by
   negations that spell that need: `!{ scan{at: u}, u <= t + 24h }` (`NeedLiterals`).

**Chosen: 3.** Lifetimes are right whenever the analysis is sound; imprecision costs only memory. No
`Decide` recurses through a point in the program that the analysis then sees.

**A wrong guess.** I took a rule to be a depot's own if all its atoms share an owner. A random program
had `scan{depot: d}, d = "d000"` inside a sum: its need is d000's close, which the depot `d` cannot know.
The privacy pass left the rule alone, placement moved it to a shard, and `LeakCheck`, which trusts
neither, refused the plan. `Homes` now asks about needs too, and both passes use it.
