# W1: the plans of an earlier build kept its faults

**How it showed.** After an upgrade, a running program with a `start` still lost rows by the order of arrival, and one with a wait that may have no value still gave false ones. A resume did not mend a program that reads everything, since it keeps a plan that reads no more than a new one.

**Cause.** Nodes run the stored plan, and the fixes of [W1](w1-a-withheld-derivation-hid-a-later-one.md), [W4](w4-the-guards-of-an-end-dropped-answers.md) and [undefined waits](a-wait-with-no-value-hid-others.md) are in the planner.

**Fix.** When a tally node starts, it looks for runs that those faults could touch (`EarlierPlanners`), and whose stored plan is not the one that it would make. `OutdatedPlans` plans each again from its last `progress`.
An old node could not read the new plan, so it first waits for every tally node and both members of each open site to reply on a topic that the old build does not know.
Raising the version of all plans would have restarted every program, in the middle of the upgrade, and the old nodes would have put their own plans back.

**Tests.** `OutdatedPlansTest`, and a mutant.

**Cost.** Each start of a tally node analyzes every program once more, in the background. Such a program reads its look-back again after the upgrade. A depot that is off puts that off.

**What is left.** Rows that the old plan lost below that `progress` stay lost. If the new plan would need facts that have expired or are written off, no run could rebuild the state, so the old plan runs on and the log says so.
