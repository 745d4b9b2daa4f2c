# A wait with no value hid the other waits of its rule

**Found by** the simulator, seed 5070.

**How it showed.** Seed 5070 with `-Dtallymark.replacing=100` lost an answer of a rule that had `bucket(t, 0ms)` inside a negation.
The same cause gave false alerts for a window such as `u <= max(t + 1h, t + 1h / n)` in a nested or derived negation, for facts with `n = 0`.

**Cause.** A wait whose time has no value asks for nothing. That is right for the body that has the expression, since it then has no binding.
But the analyzer carried such a time out of that body in two ways. It let the wait stand in for an earlier one of the same stream, and it used what is true of a `bucket`
only where that has a value to bound the other waits of the rule. Those then asked for nothing too. So a negation was decided too early, or a new row was taken for a late repeat and dropped.

**Fix.** `PartialCalls` finds the calls that may have no value. A wait covers another only if the other has all those calls too, and the bounds of such a time are worked out apart from the rest.
The proofs that a row fixes its stamp follow the same rule.

**Test.** `UndefinedWaitTest`, and a mutant for each of the two ways. `StartTest` has a case and a mutant for the rule for stamps.

**Cost.** Such a rule may list one more wait. A plan that an earlier build stored is [made again](w1-old-plans-kept-their-faults.md) after the upgrade.

**Tried besides.** The random programs were once given such windows in a quarter of their bounds. In one process, all 804 that were accepted gave the oracle's answers.
Planned for a fleet, the same campaign did not end within 100 s, with the fix or without it. A sample of its threads showed the needs of recursive relations being derived. The campaign plans with no budget, and a few such recursions take very long to plan.
No node can hang so: each of its compilations has a budget of steps. Of 400 programs with such windows, 8 were over it, and the steps cost 14 to 23 ns each, so a node refuses them as `too-large` within a second.
The worst had not ended after ten budgets. Only `eval`, which has no budget, would go on.

## Attempts to break it

[They succeeded four times](waits-that-were-too-short.md).
