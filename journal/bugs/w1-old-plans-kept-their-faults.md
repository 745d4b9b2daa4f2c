# W1: the plans of an earlier build kept its faults

**Found by** the review of 08e68a77 for W1. Who found this relative of it is not on record.

**How it showed.** After an upgrade, a running program with a `start` still lost rows by the order of arrival, and one with a wait that may have no value still gave false ones. A resume did not mend a program that reads everything, since it keeps a plan that reads no more than a new one.

**Cause.** Nodes run the stored plan, and the fixes of [W1](w1-a-withheld-derivation-hid-a-later-one.md), [W4](w4-the-guards-of-an-end-dropped-answers.md) and [undefined waits](a-wait-with-no-value-hid-others.md) are in the planner.

**Fix.** When a tally node starts, it looks for runs that those faults could touch (`EarlierPlanners`), and whose stored plan is not the one that it would make. `OutdatedPlans` plans each again from its last `progress`.
An old node could not read the new plan, so it first waits for every tally node and both members of each open site to reply on a topic that the old build does not know.
Raising the version of all plans would have restarted every program, in the middle of the upgrade, and the old nodes would have put their own plans back.

**Tests.** `OutdatedPlansTest`, and a mutant.

**Cost.** Each start of a tally node analyzes every program once more, in the background, [unless this build planned it](each-start-planned-costly-runs-again.md). Such a program reads its look-back again after the upgrade. A depot that is off puts that off.

## If no new plan can be made

**How it showed.** If the new plan needed facts that had expired or were written off, the old one ran on, and gave false answers as final. It did so during the upgrade too.

**Fix.** No run can rebuild that state, so such a program is now suspended, and says why. It goes on by itself if it gets a new plan.
`EarlierPlanners.mayBeUnsafe` decides that from the stored plan: it lacks a wait that this build has for the same rules, in a decision or in the life of a table, or it ends by the old guards and has a wait that may ask for nothing. `UnsafePlansTest` shows it.

We held the test against the real plans of commit 08e68a77 for about 1,200 random programs, half of them with odd times. It named all 15 whose plan gave a wrong answer on random facts, and 27 others. It named none of the 32 programs in the examples and documents.

**Cost.** Those 27 would be suspended though we found no harm in their plans. An old plan can still answer in the seconds that the first upgraded node takes to examine it, and for a second after a resume.

**What is left.** Rows that the old plan lost below its `progress` stay lost. And a plan that only lacks the guards of its start runs on. All its answers are true, and it gives every row that was not final at the start, which is what `start` promised when it was added.
It hides only a row that was final by then and is derived again later. No new run can give that row, since it may rest on a fact that has expired.
To suspend for that would end every `reached` that was added with the default `start`, for good, in any fleet with a retention. `OutdatedPlansTest` pins it as a known bug.

## Attempts to break it

- A depot that had left was not asked. If it was off, a working run was replaced by one that waited for its log without end. Such a run now keeps its plan until that depot replies.
- The search for old plans ran on the thread that loads new ones, so a few costly programs could keep a restarted node from following the catalog for minutes. It has its own thread now (`SlowPlanningTest`).
- The comparison suspended healthy programs in one simulator seed of 200. This build now marks each plan that it makes (`StoredPlan.ofThisBuild`), and never suspects a marked one. The mark is in the packing and not in the digest, so earlier builds read and keep it. The simulator's other planner leaves it off, and so still tries the comparison.
- We held it again against plans of 08e68a77: 86 examples and shapes of the benchmark, each whole, with a start, with an end and on the shards. Two were named when they had an end, since the old guard put a constant into the lives of their tables. Constants no longer count.
- Of 1,188 random programs it named 47. Five only had one wait for every depot, where this build has one for a table's depots and a shorter one for all. That is now allowed for, and those five gave no wrong answer on random facts. The others that we read have a time that may have no value, or equal times, which are the faults in question. `EarlierBuildsTest` has both cases.
- One more of that kind was still named, since the other wait had to be shorter by a constant. It may also be as long, or shorter by a bucket. That is allowed for now, as the earlier builds merged such waits too.
  Among the plans that 08e68a77 makes for 1,200 more random programs, the comparison named four before this change and none after it. `EarlierBuildsTest` has three such rules, and each is still named with a wait that is too short.
- We found no way to a loop, a lost answer or a repeat. A run is now known by its start too, so a new plan that equals the old one cannot be taken for it.
- `AnswersBeforeStartTest` now plants its faulty plan under another source. Its plan and assertions are the same, so it is as strict.

**Tried by a tester.** The plans that 08e68a77 makes for 5,000 generated programs, each with two waits of which many are for a whole table, were compared with and without the allowance for a wait that is no longer. It frees 184 of them, and none of those gave a wrong answer on 60 random histories. Of the first 2,500 plans, 62 gave one on ten histories, and all 62 are still named.
