# W1: the plans of an earlier build kept its faults

**How it showed.** After an upgrade, a running program with a `start` still lost rows by the order of arrival, and one with a wait that may have no value still gave false ones. A resume did not mend a program that reads everything, since it keeps a plan that reads no more than a new one.

**Cause.** Nodes run the stored plan, and the fixes of [W1](w1-a-withheld-derivation-hid-a-later-one.md), [W4](w4-the-guards-of-an-end-dropped-answers.md) and [undefined waits](a-wait-with-no-value-hid-others.md) are in the planner.

**Fix.** When a tally node starts, it looks for runs that those faults could touch (`EarlierPlanners`), and whose stored plan is not the one that it would make. `OutdatedPlans` plans each again from its last `progress`.
An old node could not read the new plan, so it first waits for every tally node and both members of each open site to reply on a topic that the old build does not know.
Raising the version of all plans would have restarted every program, in the middle of the upgrade, and the old nodes would have put their own plans back.

**Tests.** `OutdatedPlansTest`, and a mutant.

**Cost.** Each start of a tally node analyzes every program once more, in the background. Such a program reads its look-back again after the upgrade. A depot that is off puts that off.

**What is left.** Rows that the old plan lost below that `progress` stay lost. If the new plan would need facts that have expired or are written off, no run could rebuild the state, so the old plan runs on and the log says so.
`OutdatedPlansTest` pins that as a known bug.

## Attempts to break it

- A depot that had left was not asked. If it was off, a working run was replaced by one that waited for its log without end. Such a run now keeps its plan until that depot replies.
- The search for old plans ran on the thread that loads new ones, so a few costly programs could keep a restarted node from following the catalog for minutes. It has its own thread now (`SlowPlanningTest`).
- We found no way to a loop, a lost answer or a repeat. A run is now known by its start too, so a new plan that equals the old one cannot be taken for it.
- `AnswersBeforeStartTest` now plants its faulty plan under another source. Its plan and assertions are the same, so it is as strict.
