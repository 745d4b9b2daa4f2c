# Each start of a tally node planned costly runs again

**Found by** the simulator, seed 5119.

**How it showed.** The seed took over three minutes, where two are allowed. Its tally nodes restart dozens of times, and 85% of its work went into the search for [the plans of earlier builds](w1-old-plans-kept-their-faults.md).

**Cause.** That search made the plan of each suspect run again to compare it, even if this build had made and marked the stored one. One version of the seed's program takes four to nine seconds to plan.
So an analyst with some dozens of such programs kept a thread of each tally node busy for minutes after each restart. No answer waited for that thread, but the examination of a plan that really is old did.

**Fix.** `PlanLoader.isOutdated` passes over a marked plan that was made for the run as it is. One whose run has since been given an end is still examined, since an earlier build may have given it.
The seed then took 57 s on the same overloaded machine, with a cold JVM.

**Test.** `OutdatedPlansTest.aPlanOfThisBuildIsNotMadeAgainToBeCompared`, which fails on its mutant. The other tests of that class had planted a plan with this build's mark as that of an earlier build. They now take the mark off, as `UnsafePlansTest` does. Their assertions are the same, and their mutants are still caught.

**Cost.** A later build that mends a fault of this planner must use another mark, or no longer trust this one.

**Tried by a tester.** As second reader of `OutdatedPlansTest`: its assertions are unchanged, its planted plans are now stored as an earlier build stores them, and the three mutants that name it are caught. By reading, no case there has a marked plan whose run was given an end later. Plans have been marked since 69e61d67, so those of the builds since then are passed over too.

## What is left

Seeds 2000633 and 2028487 pass, but each took about 145 s alone and cold, at a load of 90 on 32 cores. That would fail a campaign. The second took 116 s in one.
Nothing hangs in them. The longest single planning of each took 30 s, of a version beside its predecessors, within [the budget](w3-a-shorter-window-lost-alerts.md) of up to 40 drafts for a run.
In 2000633 a tally node that has been removed then spends 47 s more: it is sent only digests, as a depot is, and so plans the new runs for itself.

Seed 2029108 ran out of time in a campaign after the fix, and a replay was stopped after 170 s. Over half of its work was the planning of replacements.

Seed 20000015, which `DrillsTest` runs, once ran out of time on an overloaded machine, and the fix does not end that risk. Its programs have the unmarked plans of the simulator's other planner, which each start of a tally node must examine. That is 28% of its work, and most of the rest is planning too.
It passes with 33 s of CPU on its own thread, which took 73 s with a cold JVM at a load of about 95. We tried to remember the verdicts with the schema that a node knows. That saved nothing, and was taken out.

A request that needs several such runs can take minutes. It is planned on a worker's thread, and `SlowPlanningTest` shows that other programs' answers do not wait. Other requests for versions at that node can.
A smaller budget would bring back the refusals of W3, so we left it.
`PlansBesidePredecessorsTest.anIntricateVersionIsPlannedSoon` is marked as a known bug for this. It counts steps: one version of the program of seed 2000633 takes over five drafts beside one predecessor, and the test allows two.
