# W3: a shorter window lost alerts

**How it showed.** `missing` was replaced at `T` by the same rule with 12 h for 24 h. No parcel that was last seen between 24 h and 12 h before `T` was ever reported. A table that shortens a wait did the same.

**Cause.** The old rules make such a row final after `T`, and the new ones before it, so it belonged to neither version.

**Fix.** `Handover` adds the old rules to the new version's run, for the candidates that they had by `T`. A row that they derive after `T` is given if the new rules derive it too.
It comes when the old rules make it final, bears the new version's number, and has the needs of both. No row comes that only one of the two derives. `ask` does the same between tables.
Nothing is added where the analyzer shows that the new rules are never earlier, as for a longer window, or where the rules are the same.

We did not just start the new version earlier. That is simpler, but gives rows for the old version's time that the old rules refute.

**Tests.** `VersionBoundariesTest`: a shorter window, a row that outlasts a short version, and a table. `QuestionsTest` has the same for `ask`, and `HandoverTest` for random programs.

**Cost.**

- Such a run evaluates about three times the rules until the last old window ends. Then the depots send nothing more for them, unless the waits come from a table and so have no known end.
- It reads the old version's look-back too, and the replacement gets 422 if that has expired. Its `progress` also waits for the streams of the old rules.
- To `restore` a version gets 422 if the rules before it may be waiting, and use a part of the schema that it does not see. Its source can be put as a replacement instead, with any change to the text: the very same text keeps its old schema.
- A predecessor whose waits have no known end needs its whole look-back whenever a later run is planned. Once that has expired, a replacement, a resume or a change of priority gets 422, even if the new rules are bounded, and the program must be added again.
- A run's start point in the catalog may now hold the sources of its predecessors, which an earlier build cannot read.

**Limits.** A run takes over from its latest eight unlike predecessors, and from three whose waits have no known end. A row that the old rules derive only from a candidate after `T` is not handed over, since the old rules would have to run for ever; a test is marked as a known bug for that. Nor is a row with no time that the new rules derive only from facts before the old ones' look-back.

## Attempts to break it

- **A resume or a change of priority lost the handed-over rows.** Both plan the run again from its progress, through `Compiler.compileAndExplain`, which ignored the predecessors. That plan read less, so it was taken.
  On real nodes, a change of priority two hours after a replacement lost 10 of 47 alerts under a `progress` that covered them, and it loses none now. The simulator had missed it, since it plans again through `PlanLoader`.
  The promise check once missed three such rows. Its record was not kept, but that scenario does resume programs and change their priority.
  Both ways now make the same plan, which `ReplannedHandoverTest` checks, also with a predecessor under a later schema. The cost is that such a run reads the old look-back again.
- **A row of the new version's own could bear the old, longer need.** `Handover.finalByTheStart` had already mended that, with no test. `VersionBoundariesTest` and a mutant now pin it, and the promise check's `restores` with seed 105 is clean.
- **The advice for a refused `restore` led back to the same 422,** and is corrected.
- Some 200 seeds of three versions in a row, with the last planned again, lost nothing. `HandoverTest` keeps 40. Of 1,300 pairs of other shapes, none was refused or gave a wrong row. One lost rows that the old rules derive from a fact after `T`, which is the limit above.

**The checks.** The first promise check called a handed-over row an answer "from a version that began after the answer's time". That was wrong: V1 says that a row which both versions derive comes once, and this is its only chance.
The present check accepts such a row only if both versions derive it, demands the needs of both in its seal, and holds it to the closes of both. It also demands these rows, and no longer excuses one from before a start. So it is stricter in all else.
It demands them only between neighbouring sources, for rows with the column `at`. The simulator allows them and does not demand them, so the rest is left to the tests above.
