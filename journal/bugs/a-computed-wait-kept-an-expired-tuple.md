# A computed wait kept an expired tuple

**What the manual said.** Once a state's deletion has expired, nothing of its tuple is left, "unless a table decides how long the state waits".

**That case does not exist.** Each change of a state passes a negation over the earlier ones, whose need must have a bound in the tuple and its time. So the compiler refuses a wait that only a table bounds.
We planned fifteen such states. Eight were refused with "this negation could never be final". The others had a constant bound, or one that follows from the tuple.

**The real case** showed among those. `LastChance` had an arithmetic of its own, for `+`, `-`, `*`, `min`, `max`, `bucket` and the calendar, and took all else for "for ever".
So after `u <= t + if(s = "quick", 1s, 4s)`, or `t + n / 2`, the values of each deleted tuple stayed in the answers' log for good. So did those of an ordinary answer with such a wait.

**Fix.** `RowTime` computes the time as the engine does, and the second arithmetic is gone.

**By design,** an answer whose columns bound none of its derivations still leaves its values, since it could be derived again and must not come twice. A state's change is never one.

**Tests.** `StateOutputTest#norOfOneWhoseWaitIsNoPlainArithmetic`, and a mutant.
