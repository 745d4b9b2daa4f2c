# Checks that changed with the fixes of formats 9

Two model-written readings compared the changed checks, first with bd54ba34a and then with b72ef6664. The first also read those that [formats 8](checks-that-changed-with-formats-8.md) left unread. Neither ran a mutant, and the second ran nothing. These are weaker, and each still needs a replacement that is as strict.

| check | what it now lets pass |
| --- | --- |
| `SlowSiteTest.soDoThoseThatWaitForABacklog` | closes that overtake a slow backlog. Its scans were 1 ms apart, and are now 1 s apart. With the old workload, the 13th of 20 is refused as late |
| `ChangesAgainstEachAloneTest` | in four families, any number of [lost rows](bugs/a-row-with-no-time-falls-between-versions.md) that were final for any later version while the old still lacked a fact. The excuse covered only dropped pickup rules |
| `Tenure.mayBridge` | where the product sets a bridge, an old row that shares only its symbols with one that the next version passes over, if either is a listed deadline. Rows with no symbol all match. Such rows are never owed |
| `Tenure.surelyOwns` | in the simulator, the old version's loss of open ticks, wherever the product sets `endsTicks`. Only `DividedVersionsTest` asks whether the next version may give them |
| `judge.py`, `KnownNeed`, `CutLawsTest` | an answer that waits for all depots if it names one that has not joined, as in bd54ba34a. That fix was undone, `SealedRosterTest` and four mutants went with it, and `NeedlessWaitsTest.aListedDepotThatHasNotJoined…` is a `@KnownBug` again |
| `judge_late_facts.py` | a pair that was final before the start, if a later fact derives it again, as A13 allows. It also takes the versions' times from the product |
| `NewVersions` | a refusal for forgotten answers, if the program was rebuilt from just that time after a write-off. Also [two new refusals](a-division-is-proved-pair-by-pair.md), whatever the edit, if the output rests on an aggregate or a computed column |
| `Operator` | a refused change of priority for any run that the product calls stranded |
| `PagesTest`, of a depot that asks for no pages | any message in parts, even an offer, where it demanded the news |
| `ReplacedRunawayTest` | narrower rules that cure nothing unless answers are given up with `handover=false`. The former `@KnownBug` demanded the cure |
| `RowsOpenAtAChangeTest.aCountByDueDayGetsOneRow` | a refusal of the edit for which the former `@KnownBug` demanded one row. It now demands that row after a smaller edit |
| the six mutants of 176d82bb7 | the loss of the first guard alone. Each shows only that its test notices the loss of both |

Six tests now expect a wait, a refusal or an option where they demanded service. They are as exact, but the product does less:

- `RestoredSiteTest` with a twin lost, and `NewSiteTest` with a moved member.
- `TimeUnitCheckTest` and `KafkaTimesIT`, whose clock from 1970 needs `--time-unit ms`.
- `RowsOpenAtAChangeTest.anEditOfAFilterAndACount…`, whose edit takes two steps.
- `FactsTest`, with rows that end in a delimiter under a header that does not.

## Since 2e87376c

A third model-written reading, which ran nothing, found these weaker.

| check | what it now lets pass |
| --- | --- |
| `BoundedMinTest.manyMembersAreNotPaired` | up to 1,000 steps a scan for two rules that are now joins, where it allowed 50. They take about 220, which is the cost of their shorter wait |
| `judge.py` | an old version's streamed row from after its end, if the next version derives it from a fact before its time. That is the overlap, which it took for a fault. Our first form of this also passed rows that wait, and its self-test caught that |
| `judge_teams.py` | one line of the audit log for reads that differ only in their values, which the log no longer holds |
| `NewVersions` | any refusal for `local_work=depots`, needed or not, if the program names that |
| `RowsOpenAtAChangeTest`, `UnlikeVersionsTest`, one case of `SlidingWindowStampsTest` | a refusal or a wrong division under a named `local_work=depots`. Their edits now name no place |

Two came after that reading. `KafkaSourceIT` gives `--time-unit ms` for its backlog from 1970, in which a clock of 2012 is now taken for a year. And `model_campaign.py` lets a depot know a kept late fact whose clock has expired.

## Made strict again

- `MendingTest.aSiteThatWasTakenForNoNewOne…` is as in bd54ba34a, with no mark.
- `NewSiteTest` has its `@KnownBug` again for a catalog that was rolled back with no gap.
- `TwinFilesTest.anEmptyTwinGivesNothingUp…` demands the last, damaged copy after 30 hours too. With the old workload, that copy may go only once no program reads an expired fact.
- `PassedOverTest` goes on without a refused change, and then also tries the chain with it.
- `ChangesAgainstEachAloneTest` let two families answer twice. A second row must now be a listed deadline's, or an old version's for a join that spans its end.
- `NewVersions` no longer allows the refusal of windows that share no edge. Seed 32 of the squeeze of filters and caches met it needlessly: a rule showed its fact's own clock, which was taken for windows of 1 ms.
- `WhatWhySendsTest` subtracted the facts that `why` showed, so whatever it showed could leave. The bound of 200 is back. One case, whose ten candidates show 260 facts, has a bound of 400.
- The pause in `LostPairChangeTest` is sound, but it dropped the race without one. Both now run.
- Two cases that new setups had dropped are back: a close of 100,000 hours in `WallClockTest`, and the only depot in `CallerLimitsTest`. They no longer demand that anything expires.

## As strict

- Three setups changed because a mutant survived, and no assertion did. `ScriptedFleet` moves the time of day also while the tally nodes are cut off. `minimaThatOneRowMayRefute` has a computed bound, so that it is still folded. `aTwinIsNoFullCopyUntilItHasReadItsFiles` rests for 7 s first, and slows the files for only 1 ms. Why its mutant had survived was not traced.
- `AbuseIT.aScannersGuesses…` lost its `@KnownBug` in a rewrite. The old test stored no fact to guess at. The new one demands that the right guess look like the wrong ones, at both members.
- `DeliveryTest` demands a reject's timestamp in a header instead.

The others only add cases, follow a signature or are at least as strict: `Judge`, `Seals`, `VersionModels`' check of clocks, `FakeDisk`, `FakeNetwork`, `Scanners` with `History`, `BoundedMinTest`, `CompilingExaminerTest`, `LargeCatalogTest`, `LastCopyTest`, `LastingFaultsTest`, `MovedOnHolidayTest`, `MutantsTest`, `PriorityOnHolidayIT`, `RandomQuestionsTest`, `SlidingWindowStampsTest`, `StoreReadsTest`, `TablesAfterExpiryTest`, `UnlikeVersionsTest`, `WhereQuestionsBeginTest`, `WhyAfterExpiryTest`, `WhyOfACountByRegionTest`, the ported mutants, and the mutant of a spare's chunks, which one of `SpareFeed` replaces.
