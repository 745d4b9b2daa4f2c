# W3: a shorter window lost alerts

**Found by** the review of 08e68a77.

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
- To `restore` a version whose predecessor uses a newer part of the schema reads its source under that schema. It gets 422 only if the source would mean something else there, as a count of whole facts does.
- A resume or a change of priority reads the old look-back again, but only until the last old window has ended. The rows that are still open follow from those facts, so no plan could read less.
- A run's start point in the catalog may now hold the sources of its predecessors, which an earlier build cannot read.

## Later facts, and long chains

**How it showed.** `arrive` followed by `depart` within a day was replaced by plain `arrive`. A parcel that arrived before `T` and departed after it was lost, though both versions derive it.
And a run took over only from its latest eight unlike predecessors, and from three whose waits came from a table, so a long wait that was followed by many changes lost its rows.

**Fix.** `Boundary` asks whether a row's columns bound the facts from which the old rules can derive it. If so, those rules run on all facts up to that bound, whether they wait or not.
Each run now passes on the predecessors that it has not finished with (`Predecessors`), however many they are. Each has a time by which its last row has come, worked out from the numbers in its tables or from its successor's rules.
After that time it is dropped, so its look-back no longer brings a 422 to a replacement, a resume or a change of priority.

**Tests.** `LongHandoverTest`; `UnlikeVersionsTest`, which replaces each of eight rules by each other one and resumes it; `ReplaceIT` for `restore`; two mutants.

**Cost.** Rules that never wait can now be evaluated beside their successor too, for one window. If they read facts that have expired, the replacement gets a 422 that names them. A start point may hold those times, which an earlier build cannot read.

## Good versions were refused

About one simulator seed in 600 had a program that was accepted alone, and could not be planned beside its predecessor. The budget was too small for the guards and copies, and is now eight drafts for each part, up to forty.
The planner gave up after splitting eight relations that mix constants with blinded values, and a handover copies each. And an output with parcels from one rule and depots from another had to be kept on the shards; `RuleSorts` now keeps such rules apart.
`BlindedHandoverTest` and `LongHandoverTest` show the last two, and seed 144 the first. The cost is that planning a hostile replacement can take 40 s of a worker.
Seed 2000633 was refused for its start alone. A rule equated a blinded variable with a constant, and once that test had moved to the depots, a lookup in a table had only the token. `Blinding` now tries again with the constant in its place, which `LongHandoverTest` shows. The simulator excuses no such refusal any more.
That program now gets a plan, but the seed still fails: on a loaded machine it was in the analyzer when its 120 s ran out, and we have not found out why.
[Its relatives have an entry of their own.](blinded-programs-could-not-be-planned-again.md)
A resume over HTTP had three drafts for a run that was planned with more, and so kept the old look-back. It now has the same budget (`ReplannedHandoverTest`).

## What cannot be fixed

- **A row that says nothing of its time,** as in `seen(parcel)`. The new rules derive it from a fact of last year, and the old ones from a fact of next year. No running program needed the first fact, so it never left its depot (B6) and may have expired (R1).
  Two histories that differ only in that fact then look alike, and one owes the row while the other forbids it. To refuse would forbid nearly every change of such a program, and to try where the facts happen to be stored would mean that no replaced rules ever stop, a runaway's included.
  So the reply's `warnings` name each such output. A test in `VersionBoundariesTest` is marked as a known bug for it, and one in `QuestionsAcrossTablesTest` for a question across a table.
  We tried to close the gap at a table by running the old rules on all later facts, and the new ones on all earlier facts. That finds the row. But no earlier table then ever leaves the plan, and every such reader reads all history, so seven tests of starts, tables and expiry failed.
  To do so only for a question whose facts are all stored would make `ask` give rows that no deployed program gives (Q1), and its answers would change as facts expire. So it was not kept.
- **A 422 while an old wait is still open and its facts have expired.** Whether the new rules derive that row depends on the facts that are gone. The refusal names the stretch, and ends with the wait.

Where nothing bounds a wait, the old rules must run for ever. [No number of such versions loses a row.](w3-rows-were-given-up-after-eight-versions.md)

## Attempts to break it

- **A resume or a change of priority lost the handed-over rows.** Both plan the run again from its progress, through `Compiler.compileAndExplain`, which ignored the predecessors. That plan read less, so it was taken.
  On real nodes, a change of priority two hours after a replacement lost 10 of 47 alerts under a `progress` that covered them, and it loses none now. The simulator had missed it, since it plans again through `PlanLoader`.
  The promise check once missed three such rows. Its record was not kept, but that scenario does resume programs and change their priority.
  Both ways now make the same plan, which `ReplannedHandoverTest` checks, also with a predecessor under a later schema. The cost is that such a run reads the old look-back again.
- **A row of the new version's own could bear the old, longer need.** `Handover.finalBy` leaves such rows out, which `VersionBoundariesTest` pins. But it went by the start of the run, so after a resume or a change of priority it took over the rows that its version had just given.
  A node that was away got them with the old need, as the promise check's `versions` with seed 421 showed. Such a run's start point now holds the time at which its version began (`ResumedHandoverTest`).
- **A runaway could no longer be cured by replacing it.** Its rules ran on beside the mended ones, and got those suspended too. `NarrowerRules` now shows when new rules only add conditions to old ones that never wait. The old ones derive each such row no later, so nothing is taken over.
  Otherwise only the old rules can tell which rows both derive, and to skip them would lose answers. The reply then warns, and names the two cures. `ReplacedRunawayTest` has both cases. [Rules that wait came later.](replacing-a-runaway-did-not-cure-it.md)
- **Slow planning held back other programs' answers.** A replacement with no `start` is planned behind its fence, and waited there for the one thread on which all single programs were planned. It now reserves threads before it puts up the fence, so at most two such requests are planned at once at a node.
  A table with no `from` still holds all its readers while the slowest is planned. `SlowPlanningTest` has both, and pins the second.
- **To put an earlier text again got the 422 of a `restore`,** whose advice was to do just that. Such a text was always read under its old schema. It is now read under the newest if it is refused for that reason, and `ReplaceIT` shows it.
  One text can now stand for two revisions, so a resume and a `restore` go by the version's own revision, and no longer by its text.
- Some 200 seeds of three versions in a row, with the last planned again, lost nothing. `HandoverTest` keeps 40. Of 1,300 pairs of other shapes, none was refused or gave a wrong row. One lost rows that the old rules derive from a fact after `T`, which is the limit above.

**The checks.** `ReplaceIT` had expected the loss of `B`, last seen at 10 h, when 24 h became 2 h at 26 h. Both versions derive it, so it now expects that alert.
The first promise check calls a handed-over row an answer "from a version that began after the answer's time", and no behaviour can satisfy both it and W3.
It accepts a row only under a version whose own rules stamp it within that version's time. A row that falls between is stamped after `T` by the old rules and up to `T` by the new, so under the old number it is "beyond the end", under the new one "before the beginning", and under any other false.
The moment and the need do not enter that test, and every `T` has such rows. So that check passes only if they are lost, which is W3, or if every shorter window is refused, which is allowed only where nothing else can be done. V1 says that a row which both versions derive comes once.
In three kept records all 448 of its findings were such rows: the labeled version derived each before its beginning, an earlier one derived it within the labeled one's time, and no version derived it in its own. It found nothing else.
The present check accepts such a row only if both versions derive it, demands the needs of both in its seal, and holds it to the closes of both. It also demands these rows, and no longer excuses one from before a start. So it is stricter in all else.
It demands those with the column `at`, also across tables, and across several versions if each derives them. The simulator demands them for every output of which the reply does not warn.
