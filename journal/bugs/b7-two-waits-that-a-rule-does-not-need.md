# B7: waits that a rule does not need

**Found by** the project's own records at 08e68a77, for `d != "d001"`, and by the promise check, for `hop`. Who first met the other two is not on record.

They delayed answers and never changed them. Three are fixed, and one cannot be fixed by closes alone. `NeedlessWaitsTest` has all four.

## A table that does not list every depot

**How it showed.** `!{ hub(d, _), scan{depot: d, ...} }` waited for the whole fleet, so a silent depot that `hub` does not list held its answers back.

**Cause.** `Owner` took an atom with no constant and no outer variable to select nothing, as if every table listed every depot.

**Fix.** Such an atom gives a group. If that has no depot at all, every depot is still awaited.
Our first fix waited for nobody then. That gave the rows earlier stamps than a stored plan does, so a run that was resumed after the upgrade lost those whose windows were open. The test has that case.

**Cost.** If the table does list the whole fleet, each seal names all those depots, and the rule's candidates are sifted when they come and not when they are due. While the table is empty, the rule waits for the whole fleet, as before.
No plan of the examples or of the benchmark's shapes changes. A program that is deployed already keeps its longer wait until it is planned again.

## A tick for a group with no depots

**How it showed.** The row needs no close, but it came only once some depot had closed the group's stream that far. Under a wall clock all streams close together, and nothing shows.

**Cause.** `TickLimit` made no tick beyond the furthest close that the rule could wait for.

**Fix.** A plan that waits for a group, or for a computed name, goes on beyond that limit in steps, while its state is under 16 MiB. A later stage is told how far the ticks have come, or it would count on rows that are not made yet.

**Cost.** Under a manual clock, such a program may keep up to 16 MiB more while another stream is closed ahead of its own. If the rows that do wait fill that room, those of the empty group wait as before.

## `d != "d001"` waits for d001

Since [fixed](../a-join-needs-a-quorum-of-sponsors.md#an-excluded-depot). What follows is the earlier reasoning.

"Every other depot" includes those that are still to join, and any one depot may let a newcomer join just above its own closes (I7).
Let all the others have closed a window while d001 is silent. Nothing in their logs tells this history from one in which d001 has admitted a newcomer whose fact refutes the answer. The test plays that second history.
So an answer from their closes alone would break B4.

It would not help to put the news in two logs. A rule can exclude any set of depots, so the news would have to be in every log. One silent depot would then stop each join, and with it the newcomer's streamed answers, which breaks B7 too.

What is left is to wait for the catalog in place of d001. [That half is built](n41-a-planned-depot-makes-its-group-wait.md): a cut now says how far the depots that it does not list are.
The other half is a wait for "all but these". The planner's passes, the sifting of stored rows, the division of versions and the recovery after a restart each take a wait that names no depot to be for all. If one of them still waited for d001 beneath a rule that did not, that rule would answer early.
We did not build it, and the test stays marked `@KnownBug`. A table of the other depots avoids the wait.

## `hop` waited up to one step too long

**Found by** the promise check, in its `unusual` scenarios.

**How it showed.** With `on(p, w) :- scan{parcel: p, at: t}, w = hop(t, 1h, 10m)`, a count of `on(_, w)` came ten minutes after its window had ended.

**Cause.** The analysis took the last value of `range(0, 1h, 10m)` to be just under an hour.

**A first attempt.** We ended that range at its last value, and the test passed. But rows then have earlier stamps than in a plan that is stored already. We resumed such a plan from a progress between the two stamps, and a count was lost: the old plan had not given it, and the new one took it for given. So we took that change back.

**Fix.** A range whose step and length are constants now ends at its last value, unless an earlier build planned the program with such a range (`RangeEnds`).
A plan that goes by last values has the field `lastValues`, and so has every later plan of its program. `ProgramRangeEnds` reads the field before a resume, a replacement, a new table or a `why`.
In doubt it chooses the later stamps, so a run that lost the field would wait longer and lose no row. An old tally node cannot read the field, and plans that program again in its own way.
If a salvaged catalog has only a plan's digest, the program is compiled to see whether that digest has the field. The promise check found that case in our first draft.

**The fix at first lost counts.** A tester upgraded real processes from 08e68a77, and then resumed such a program or changed its priority. Those two calls plan the next run on the threads that examine new programs, and did not read the field. So each lost the counts of one window.
`Examiner.following` now reads it there (`ApiTest` and `ReplannedHandoverTest`). We then went through every other call of the compiler: the rest plan a new program, a trial or a question, or only judge a text whose runs `RunPlanner` plans.

**Tried by a tester.** After an upgrade of real processes from 08e68a77, the case that lost counts kept them, and so did 49 programs through changes of priority, replacements, restores and tables.
A second reader agrees with the model's stamp for a window of `k` ms from `w`. For each of its three sizes, a real fleet gave the count at `w + k - 1` and no sooner, counted a fact of that time, and left the row out for a `start` there but not for one just before.

**Tests.** `NeedlessWaitsTest`, `SlidingWindowStampsTest`, `ComputedWaitsTest`, `EarlierBuildsTest` and two mutants. The promise check's model had been given the late stamp, so that it reported only the wait. It now has the end of the window, which demands each row sooner.

**Cost.** A program that an earlier build planned with `hop`, or with any `range` that has a step, keeps the longer wait in all its versions, until it is deleted and added again. So does one that is added while an old tally node runs, and that one starts again once.
A rule whose sliding window ends just before its tick would now be refused, since it would not wait for that tick. Its program is analyzed with the longer waits instead, as before.

**Tried by a tester.** On real processes, some 40 programs with sliding windows were replaced, restored, moved to another priority, given tables and asked as questions between the two stamps, in a new fleet and through a rolling upgrade from 08e68a77. That found the lost counts above. With their fix, the resume and two such upgrades of 49 programs each gave every row once.

## Attempts to break it

**A rolling upgrade gave false answers.** A tally node of an earlier build waits for nobody if a group is empty, and this build for every depot if that group is a whole table.
So in a program that was added in the middle of an upgrade, an old node counted rows that a new one still held back. On real processes, with two nodes of commit 08e68a77 and an empty `region`, a count was final at 0 where it is 1.

The ticks have the same weakness, which we found by reading. Commit 5acff63e makes no tick beyond the closes and does not say so, either while it runs or in what it has saved. A later stage of this build would count on those ticks.
Commit 08e68a77 counts on every tick up to the horizon, so it must always be told.

**Fix.** A plan that depends on either has the field `emptyGroups`. An old tally node cannot read it, so it plans that program again in its own way, and all nodes run that plan.
Under a plan without the field, a stage that passes ticks on keeps to the old limit, and still tells the later ones how far it has come. `EarlierBuildsTest`, `TickLimitTest`, `NeedlessWaitsTest` and two mutants show it.

**Cost.** Such a program starts again if it is added during an upgrade. It then keeps the longer waits until it is planned again, as does one that is deployed already.

The two cases of `values.cases` that read `zone(d, _)` now expect a group. Their rows and their times are the same, so they are as strict.

After the fix, the same upgrade gave the right counts. These found nothing more:

- About 200 random programs with whole tables that were empty, short, or listed an unknown depot. We ran the plans of commit 5acff63e and of this build on this engine. Both agreed with the oracle, and where a plan's stamps did not vary from run to run, both gave the same. About 60 more ran with a start, an end, or both.
- About 1,000 simulated fleets with several random programs each. In most a depot joined on the way, and in all a stream and a table gained a column.

Depots that leave or are written off, and tables that are replaced, were only read for: a whole table takes the same path there as any other group.
