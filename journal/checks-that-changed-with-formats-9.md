# Checks that changed with the fixes of formats 9

A second, model-written reading compared the changed checks with bd54ba34a, and read those that [formats 8](checks-that-changed-with-formats-8.md) left unread. It ran no mutant. These are weaker, and each still needs a replacement that is as strict.

| check | what it now lets pass |
| --- | --- |
| `SlowSiteTest.soDoThoseThatWaitForABacklog` | closes that overtake a slow backlog. Its scans were 1 ms apart, and are now 1 s apart. With the old workload, the 13th of 20 is refused as late |
| `MendingTest.aSiteThatWasTakenForNoNewOne…` | a site that is not mended. It passed before, and is now a `@KnownBug` |
| `judge_late_facts.py` | a pair that was final before the start, if a later fact derives it again, as A13 allows. It also takes the versions' times from the product |
| `NewVersions` | a refusal for forgotten answers, if the program was rebuilt from just that time after a write-off |
| `Operator` | a refused change of priority for any run that the product calls stranded |
| `PagesTest`, of a depot that asks for no pages | any message in parts, even an offer, where it demanded the news |
| `NewSiteTest.norIfBothAreInstalledAfresh` | a new log beside a catalog that was rolled back with no gap. The former `@KnownBug` showed that, and it is still open |
| `ReplacedRunawayTest` | narrower rules that cure nothing unless answers are given up with `handover=false`. The former `@KnownBug` demanded the cure |
| `TwinFilesTest.anEmptyTwinGivesNothingUp…` | a twin that discards the last, damaged copy within a minute, once 30 hours are closed. The old case now finds no file to mend. All answers are still demanded, and a new case demands the copy while expired scans are pending |
| the six mutants of 176d82bb7 | the loss of the first guard alone. Each shows only that its test notices the loss of both |

Four tests now expect a wait, a refusal or an option where they demanded service. They are as exact, but the product does less: `RestoredSiteTest` with a twin lost, `NewSiteTest` with a moved member, and `TimeUnitCheckTest` and `KafkaTimesIT`, whose clock from 1970 now needs `--time-unit ms`.

## Made strict again

- `WhatWhySendsTest` subtracted the facts that `why` showed, so whatever it showed could leave. The bound of 200 is back. One case, whose ten candidates show 260 facts, has a bound of 400.
- The pause in `LostPairChangeTest` is sound, but it dropped the race without one. Both now run.
- Two cases that new setups had dropped are back: a close of 100,000 hours in `WallClockTest`, and the only depot in `CallerLimitsTest`. They no longer demand that anything expires.
- `ChangesAgainstEachAloneTest` excused a row that was never open in every family, and let two families answer twice. That excuse is now kept to four families whose rows show no window and may change their scan, since it is [an open bug](bugs/a-row-with-no-time-falls-between-versions.md). A second row must be a listed deadline's, or an old version's for a join that spans its end.
- `Tenure.mayBridge` replaces `isPassedOverBy` and `isListedAsPastBy`, which took their columns from the product. It needs the very row, or all its symbols if one side is a listed deadline. It applies only where there is a bridge. It still owes no such row: the check above does.
- `Tenure.surelyOwns` leaves open ticks to the next version. `strands` now fails `DividedVersionsTest` if that version derives such a row and may not give it. The simulator does not ask that.
- `PassedOverTest` again goes on without a refused change, and then also tries the chain with it.
- `NewVersions` no longer allows the refusal of windows that share no edge. Seed 32 of the squeeze of filters and caches met it needlessly: a rule showed its fact's own clock, which was taken for windows of 1 ms. It now allows [two new refusals](a-division-is-proved-pair-by-pair.md), if the output rests on an aggregate or a computed column. That is necessary for them, and does not show that each is needed.

## As strict

The others only add cases, follow a signature or are at least as strict: `judge.py`, `Judge`, `Seals`, `KnownNeed`, `VersionModels`' check of clocks, `FakeDisk`, `FakeNetwork`, `ScriptedFleet`, `Scanners` with `History`, `BoundedMinTest`, `CompilingExaminerTest`, `CutLawsTest`, `LargeCatalogTest`, `LastCopyTest`, `LastingFaultsTest`, `MovedOnHolidayTest`, `PriorityOnHolidayIT`, `RandomQuestionsTest`, `SlidingWindowStampsTest`, `UnlikeVersionsTest`, `WhereQuestionsBeginTest`, `WhyOfACountByRegionTest`, the ported mutants, and the mutant of a spare's chunks, which one of `SpareFeed` replaces.

One change came after that reading, and has had none.
`ScriptedFleet` now moves the time of day also while the tally nodes are cut off. Without that, nothing could expire in one case of `ExpiryTest`, and its mutant survived.
Two more mutants survived, and their tests were changed until they caught them, also with no second reading. `minimaThatOneRowMayRefute` has a computed bound, so that it is still folded. `aTwinIsNoFullCopyUntilItHasReadItsFiles` rests for 7 s first, and slows the files for only 1 ms after the start. Why its mutant had survived was not traced.
