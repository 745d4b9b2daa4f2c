# Where the known bugs stand

A review of 08e68a77 listed 65 bugs, with 141 reproductions on real processes. All of those have run nine times on a busy machine, once at each of nine commits. The table has five of those runs. All 141 also held at cb25f974, at 98450535 and at 9fbc1e40. One change to the product followed that last run, in the Kafka source.

| id | state | at 3d495b83 | at 296679a9 | at 1889762b | at a9e5d6fb | at c12fa609 |
| --- | --- | --- | --- | --- | --- | --- |
| W1 | fixed, but for a plan of an earlier build whose facts have expired | 6 held | 6 held | 6 held | 6 held | 6 held |
| W2 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| W3 | open in part: a row with no time, for which no fix is possible once facts have expired | 1 held | 1 held | 1 held | 1 held | 1 held |
| W4 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| W5 | fixed | 5 held | 5 held | 5 held | 5 held | 5 held |
| W6 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| W7 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| W8 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| W9 | fixed | 7 held | 7 held | 7 held | 7 held | 7 held |
| W10 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| W11 | open in part, and no fix is possible without a barrier: a live subscriber can see the later version's number | 2 held | 2 held | 2 held | 2 held | 2 held |
| W12 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| W13 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| W14 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| W15 | fixed | 4 held | 4 held | 4 held | 4 held | 4 held |
| W16 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| W17 | fixed | 4 held | 4 held | 4 held | 4 held | 4 held |
| W18 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| D1 | fixed, but for a site with two empty members and no spare to tell, in a fleet that has lost its catalog and both `run/` directories too | 2 held | 2 held | 2 held | 2 held | 2 held |
| D2 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| D3 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| D4 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| D5 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| D6 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| D7 | fixed, but for whole machines that are rolled back, where no fix is possible | 2 held | 2 held | 2 held | 2 held | 2 held |
| D8 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| D9 | fixed | 2 held, 1 broken | 2 held, 1 broken | 3 held | 3 held | 3 held |
| D10 | fixed, but for both members moved at once, where no fix is possible | 2 held | 2 held | 2 held | 2 held | 2 held |
| D11 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| D12 | fixed. An operator is still needed if the facts have expired or a site is written off | none | none | none | none | none |
| D13 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| D14 | fixed, as far as the catalog has room | 1 held | 1 held | 1 held | 1 held | 1 held |
| N1 | fixed | 5 held | 5 held | 5 held | 5 held | 5 held |
| N2 | open in part, after three attempts: a silent depot once memory and disk are used up | 2 held | 2 held | 2 held | 2 held | 2 held |
| N3 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| N4 | fixed | 4 held | 4 held | 4 held | 4 held | 4 held |
| N5 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| N6 | open in part, after three attempts: ticks under a manual clock keep much state, but suspend nothing | 5 held | 5 held | 5 held | 5 held | 5 held |
| N7 | fixed | 1 held | 1 no result | 1 held | 1 held | 1 held |
| N8 | fixed, and so is [what that fix had caused](n8-twins-that-kept-a-checkpoint-saved-no-other.md) | 4 held | 4 held | 4 held | 4 held | 4 held |
| N9 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| N10 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| N11 | fixed | 4 held | 4 held | 4 held | 4 held | 4 held |
| N12 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| N13 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| N14 | open in part, after two attempts: the two round trips before the commit. Its reproduction holds by timing | 1 broken | 1 held | 1 held | 1 held | 1 held |
| N15 | fixed from version 2 on. A rolling upgrade from version 1 is refused | 1 held | 1 held | 1 held | 1 held | 1 held |
| N16 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| N17 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| N18 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| N19 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| N20 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| X1 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| X2 | fixed | 3 held | 3 held | 3 held | 3 held | 3 held |
| X3 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| X4 | fixed | 6 held | 6 held | 6 held | 6 held | 6 held |
| X5 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| X6 | fixed | 2 held | 2 held | 2 held | 2 held | 2 held |
| X7 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| X8 | open in part: the founding token in a fleet with a manual clock. Other reproductions need that very call to succeed | none | none | none | none | none |
| M1 | fixed | 1 held | 1 held | 1 held | 1 held | 1 held |
| M2 | [fixed in part](m2-lesser-broken-promises.md) | none | none | none | none | none |
| M3 | each suspicion has a verdict, in the entries that begin with `m3-`. Many are by reading alone | none | none | none | none | none |
| M4 | [fixed in part](m4-the-simulators-excuses.md). CI runs two of the 33 scenarios of `checks/run.py` | none | none | none | none | none |
| M5 | [a cause is fixed](m5-heavy-programs-held-up-light-ones.md). The standstill of two minutes was not reproduced | none | none | none | none | none |

At c1800f11, with a load of 60 to 120 on 32 cores, 140 held and N7's showed nothing, as at 296679a9: [D6's fix](d6-one-wrong-year-expired-the-facts-of-others.md) had put each step of expiry off, and no fact expired within its five seconds.
That is mended, and it has held five times of five since, four of them under such a load.

Eleven reproductions also ran at 062ae31f with other sizes or delays. Ten held. The other could not set itself up, since a depot of 128 MiB refused its 10 MB of facts in one call with 413.

## Bugs that were found on the way

Each has an entry in [the list of bugs](README.md). The worst were [five waits that were too short](waits-that-were-too-short.md), which gave wrong answers with no fault,
and [a backup that passed although it lacked streamed facts](a-backup-can-lack-facts-that-streamed.md). Later came [an edited founding file](an-edited-founding-file-gave-false-answers.md), [a passing error that made a node begin a new store](d1-one-io-error-condemned-a-store.md),
[twins that erased their states](two-twins-erased-their-states-to-copy-each-other.md) and [a question that was done without its answers](q1-a-question-was-done-without-its-answers.md).
Those are fixed. [The README](../../README.md#known-issues) lists the ones that are open.

## What the testers found

At f5929b0c, four testers who wrote none of the product each attacked a part of it for up to an hour: the core, the clients and connectors, the operator's tools, and every promise. They reported 19 finds on real processes.
Others then attacked each fix for about half an hour, and reported 17 more. Most of those were cases that a fix had left open, and at least five were caused by a fix. Each entry says who found its bug, and what a tester tried against its fix.

The worst were [an old disk that erased a restored site's facts](an-old-disk-erased-a-restored-sites-facts.md), [alerts that a `start` lost after a shorter table](w3-a-start-after-a-shorter-table-lost-alerts.md), [a question that skipped answers](a-question-skipped-answers-after-a-table.md), and three ways in which the Kafka source closed over records.

At 2643a939, four new testers did the same, and reported 13 new finds. Eight more then attacked the fixes, and reported 20, of which at least five were caused by a fix. All 33 are fixed, a few only in part, as their entries say.
The worst were [a command's abandoned try that deleted a later program](an-abandoned-try-undid-a-later-change.md), [depots that closed by the clock over their clients' backlog](a-listed-depot-closed-by-the-clock.md), [a deposed Kafka leader](the-kafka-source-believed-a-deposed-leader.md), [a removal that took a shard's last copy](a-planned-removal-could-take-the-last-copy.md) and [one column's values that passed for another's](a-lost-addition-to-the-schema-lent-its-values.md).

**New testers have found new bugs every time, so more are likely.** These leads were not followed up then, and [their verdicts](../the-benchmarks-counts-were-right.md) came later:

- A spare that holds an expired log from an abandoned time looks warm, and may halt when it is recruited.
- Facts that are set aside are kept until the newest of their batch expires, so some outlast the retention.
- `up --host` for two hosts in one directory could make a moved node take itself for the old machine.
- `resume?quotas=N` of a running program after a write-off makes it forget the lost site's facts, where a change of priority gets 422.
- `remove-node` in the middle of a move does not keep twins on different hosts.
- The schema accepts a static relation named `tick`, for good, and new programs that use ticks then get 422.
- `SiteBackup.puttingBack` does not mark a disk that was copied by hand if its saved pair lacks that node.
- A lost addition to the schema that only a depot of the earlier build has is not noticed beforehand.
- `why` of a row that a program with a `start` still owes can get 422, as being of a version that is not remembered.
- A Kafka source on a slow line might keep starting over from its last commit. Its new requests to brokers have not been tried with SASL or TLS.
- The last page of `/rows` can carry an older `through` than its node has. `export` copes with that.
- `backup` once gave up connecting after 3 s, on an overloaded machine.
- A call at a depot that has just started may wait for the catalog twice, and so take about 6 s.

The two checks that had become looser about tables before a start are [strict again](checks-from-outside-a-fourth-time.md), and each has had a second reader.

## What has not been checked

- **Attacks.** Each journal entry says what a model other than its author tried. Some fixes were only read, among them M5, the quicker expiry, `ExtractIds` and `handover=false`. [Variants of the reproductions](variants-tried-from-outside.md) did not reach W18 at size, or the connectors under faults. Nobody has attacked the last few fixes: the wait for a deposed Kafka leader that misses a call, the limit on a site's report of its tail, the old lane of a program with no progress, and the guards after a new text.
- **Tests.** Many new tests have a mutant or were run without their fix, but not all.
- **Campaigns.** [The simulator](simulator-campaigns-after-the-fixes.md) has run about 30,000 new seeds on many commits, and we want 50,000 on the last. Only 600 ran on the last product. One of the 2,000 before them failed, on a drill that a fix had made wrong.
  [The checks from outside](checks-from-outside-a-second-time.md) ran at cb25f974 with seed 830. Sixteen scenarios were clean, and `roster` and `large` were stopped for lack of time. Two failed on the needless wait of `hop`, and `connectors` on [a relative of Q1](q1-a-question-was-empty-while-a-depot-joined.md), which is since fixed, as is `hop`. [Later runs](checks-from-outside-a-third-time.md) and [the latest](checks-from-outside-a-fourth-time.md) have entries of their own. The run with 100 depots was not repeated after the last two sets of fixes.
- **Two failures of the tests have no fix, and a third has only a way round.** At a load of 190 on 32 cores, `RunawayIT` once waited over its 120 s for `ticks` to be suspended. Under less load those suspensions took 47 s at f5929b0c and 48 s after the later fixes. On an overloaded machine, seed 20000015 of `DrillsTest` once took over its 120 s; it needs 33 s of CPU. And the JVM of `MutantsTest` once crashed in its compiler, in `PhiNode::Ideal`, which matches the bug JDK-8376104 of the JDK 25.0.3 that we use. That bug is in code that we understand to run only after escape analysis, so the simulator's tests now do without that. We could not reproduce the crash, and so cannot show that it helps.
- **The promise check as it was first written still fails,** on the rows that [W3](w3-a-shorter-window-lost-alerts.md) hands over and on nothing else. That entry shows why no product can pass it and also give those rows.

The last changes to checks have had [a second reader](#second-readings-of-the-last-changes-to-checks). The changes to the promise check's `handed_over`, `owed`, `questions` and `nothing_withdrawn` were read, and are sound.
The change to `CatalogBackupTest` was read by a second person: it now makes sure that the merge is interrupted, so it is stricter.

Three new tests had replaced older ones of the same name, `IsolationTest`, `OldCopyIT` and `NarrowerRulesTest`. All are back, unchanged. Two known-bug tests had been eased so that they passed, and were put back as they were.
The changes to `PrivateWireTest`, `SortedHistoryTest`, `DamagedDirectoryTest` and the simulator's check of `waiting` were read by a second person, and are as strict. The first now leaves out the digest of the log in tuples, as it did in seals.

## Second readings of the last changes to checks

A model that wrote none of these read them and their callers, and ran nothing. The first three are those that [the third reading](m4-the-simulators-excuses.md#the-third-reading) changed.

| change | verdict |
| --- | --- |
| Fresh subscribers vouch only for a labeled answer at or below every other subscriber's `progress` | **Right, and stricter.** Any other row is still judged late when an earlier subscriber gets it. Its seal and its truth are checked whoever saw it |
| A late starter is no longer drawn again, and the model leaves out its unused rules | **Right, and stricter.** More programs run, and a rule that no output uses cannot change an answer. If the used rules cannot be planned either, the seed fails |
| A refusal must be right by a version of the catalog from the call on | **Right, and stricter.** A node that is behind can no longer justify a refusal by its own old version |
| `ScriptedFleet` since 5acff63e | **As strict.** The start of one depot node became a method of its own, with the same arguments and order |
| `LONGEST_WAIT_MS` in the promise check, 10 s | **Right, with no margin.** The longest wait of a shape with an `at` column is exactly 10 s, in `wait_with_no_value`, and not the 8 s that the third reading names. A row is handed over only if `at` plus its wait is after the boundary, so both strict comparisons still admit every such row. Nothing ties the constant to the shapes: a longer window would silently go undemanded |
| The stamp of `sliding_count` in the promise check, 999 ms after its least need | **Looser than before, and fitted to the needless wait of `hop`.** A1 owes a row once `progress` reaches its least need, and this model demands it up to 999 ms later. The wait is still reported under B7, so no run passes because of it. Where that wait is mended, the stamp must be the least need again |

### The changes from f5929b0c to 9e980886

A model that wrote none of these read every line that they removed from tests, and ran the mutants below.

| change | verdict |
| --- | --- |
| The mutant "a twin goes on refusing a receiver that the other serves" switches two fixes off | **Weaker, and mended.** With only its first edit, all four tests of `OldReceiversTest` passed, so nothing there pinned the copy any more. A new test demands the mending before a receiver may pass over, and each fix now has a mutant of its own too |
| "A twin goes back to its checkpoint while a depot is silent" names a new test | **As strict.** It removes the same guard, and is caught. The earlier test still runs unchanged. It no longer notices this mutant, since only one twin goes back at a time. The new one also takes a twin's disk, and demands the same alerts |
| "A restarted owner trusts its own disk" | **As strict.** The owner still never prefers the other copy, and the same seeds catch it |
| Requoted: "a twin saves over the last state", "an older node is lent a checkpoint", "slow planning keeps its fence", "slow planning is always done again", "a plan that is made again is taken for the stored one" | **As strict.** Each makes the same fault, and the same test catches it. The new conditions beside the second and the fourth have mutants of their own |
| `OldReceiversTest` | **Stricter.** The known bug's test has the same steps and waits, partly in a method of their own, and now counts the answers too |
| `QuestionFleet`, `Broker`, `SortedHistoryTest`, `SinksTest`, `FoundingDigestsTest`, `HealthProbeTest` | **As strict.** Lines moved into methods, with the same arguments and order, or a record gained an empty field |
| `EarlierBuildsTest` of plans | **As strict.** It compiles with a start point, as a node does, and asserts the same |
| The tests that lost their `@KnownBug` | **As strict.** Only the mark is gone |
| `VersionModels` knows the tables before a start | **Stricter in what it demands, and wider in what it admits.** Rows that an earlier table left open at the start are now owed, and so no longer count as early. They must still follow from the version's own rules. This one was only read |

## Earlier runs of the promise check

At 296679a9, with seed 307, nine scenarios had no finding, and `retention` failed on [a stale list of versions](p2-a-stale-node-described-programs.md), which is fixed.
Runs before that found that `may_switch_off` never came during deploys, that an earlier text was refused after the schema grew, and that a rolling upgrade halted old nodes. Fixes had caused all three, and they are mended.
