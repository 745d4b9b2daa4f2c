# What is open in formats 11

Independent, model-written tests found these on real processes. For most no fix was tried, since wrong answers and losses came first. [Known issues](../../docs/known-issues.md) tells users what to do.
Each test asserts the promise, and is marked `@KnownBug`. It counts bytes, steps or virtual time. Unless a module is named, it is the simulator's.

| row | what happens | its test |
| --- | --- | --- |
| N54 | When delays that keep their order begin to vary, a busy site's lanes fall behind until the line has been timed | `UplinkTest.andThatIsFoundOutAsQuickly` |
| N57 | A pause of all the other tally nodes at once, of over 3 s, keeps a rebooted site waiting for a dead one | `RestoredSiteTest.norDoesAPauseOfTheOther…` |
| N56 | A returning node copies rows that it has, beyond a stalled progress or after a write-off | two in `MissedAnswersTest` |
| new | [One short disk](overload-on-nearly-full-disks.md) suspends heavy programs that are not critical at every node | none, since a test of runaways asks for just that |
| new | [A state that a write-off has suspended](a-change-after-a-write-off-dropped-the-unclosed-facts.md) can only be deleted | `ChangesBesideALostSiteTest.whichShouldNot…` |
| new | [A lost site's misdated fact](a-change-after-a-write-off-dropped-the-unclosed-facts.md) bars changes of programs that never read it | `ChangesBesideALostSiteTest.norDoesOneOf…` |
| new | [A second write-off](a-second-write-off-takes-a-state-for-lost.md) takes a program's state for lost | `ChangesBesideALostSiteTest.norIfTheFirstSiteHadClosed` |
| new | [Guards fill the catalog](guards-ran-out-after-four-tables.md), and a table gets 409 | `TablesThatMoveTotalsTest.theGuardsOfThreeDailyReports…` |
| new | [A table that only shortens a top's window](a-table-gave-a-top-a-second-value.md) gets 422 | `TablesThatMoveTotalsTest.butNotOneThatOnlyShortens…` |
| new | [A twin that restarts beside a silent depot](a-resharding-beside-a-silent-depot-kept-every-fact.md) keeps every fact | `ReshardingTest.andAfterATwinHasRestarted…` |
| N61 | A finished pickup that was due next year bars every change of a program that waits at the depots | `RefusalsOfChangesTest.butAFinishedPickup…` |
| N41 | Answers wait for depots or streams that they do not need | `CrowdedPaceTest.andSoItDoesWithNoRoomAtAll` and three in `NeedlessWaitsTest`, which were there already |
| new | [Live programs lag while thousands backfill](live-programs-lag-beside-a-mass-backfill.md) | `CutsBesideBackfillsTest` |
| X25 | [A join that is running already](x25-a-damaged-store-and-a-join-kept-erased-customers.md) keeps erased customers | `PurgeReportTest.anErasedCustomerLeavesAJoin…` |
| new | [An upgrade beside a holiday](an-upgrade-beside-a-holiday-gives-no-new-version.md) leaves a wrong plan running, and a sum suspended | two in `EarlierFaultsTest` |
| new | [An edit of a filter](a-table-gave-a-top-a-second-value.md#still-open-an-edit-of-a-filter) gives a finished shift a second total | `TablesThatMoveTotalsTest.soDoesAFinishedShift…` |
| new | After an office has begun anew, [a few of its readers](readers-stayed-suspended-after-a-lost-office.md) stay suspended | `LostOfficeTest.andThatReaderGoesOnToo` |
| new | A retired depot's row is stamped with its distant deadline, and no version may begin before that | `ChangesAfterADepotEndsTest.aRetiredDepotsDistantDeadline…` |

The fixes of W58, W66 and W67 left these. Their author listed them, the last two from reading alone.

| what happens | its test |
| --- | --- |
| A change beneath the room's waits catches up on about 16 days | none |

New seeds and chains showed these. None gives a false row or loses one.

| what happens | how to see it |
| --- | --- |
| A row that follows from tables alone bears another version at one node than at the others. Probably the time of day lets a later version's copy in before the earlier one's has come | seed 7000540 did, but plays differently now. No test |
| A row that a suspended version gave past its progress reaches a joining node only by the catch-up, and so bears the next version there | seed 1530057 |
| After a write-off, an edit of windows that divide their times gets 422, since the catch-up finds no bound to its look-back | seed 10770060 |
| An answer on a tick waits for more than its need. It is not traced | seed 1064 with `-Dtallymark.replacing=100` |

## For whoever fixes them

- **The version of a row from tables alone.** To hold the later version's rows until the progress is past the earlier one's start is sound, but they would then wait for a silent depot. A run's first report does not show that it has given them. What would do is to evaluate the earlier version's rows in the log, and hold only those. Nothing was built.
- **A suspended version's rows at a joining node** need each log to have them before it takes the catch-up. Nothing was built.
- **The retired depot has no cure of a few lines.** To hold its row until the fleet reaches the stamp makes an answer wait for more than it needs. Another stamp changes what a progress covers. And a change that passes the row must keep the new version from giving it again. It would also need each log to store which of its stamps rest on a retired depot alone, and all nodes to have the row first. Even then the new version reads that depot's facts, and a retired depot is usually off.
- **A wait with no value, in a run of an earlier build,** keeps its delays if it can have no new version. To drop them would need the rows that were sifted, which no checkpoint has, and to suspend all such runs stopped right alerts. Nothing further was built.
- **The paused tally node** must stay apart from `aTallyNodeThatHasStoodStillDoesNotSpeakForADeadOne`, in which the pause did lose messages. A late timer cannot tell the two apart.
- **The simulator does find N54,** although its work takes no time. Jitter needs a real load on the line: at 1,100 scans a second the lane kept up with one shard, and stopped with two.
- **N53 needs costly rows** in the simulator, where mail waits for the same turns as work does. With 1,200 steps a row and 8 MiB the returning node kept up, and with 4,000 and 4 MiB it did not.
- **A runaway needs spaced turns** (`BusyThreads.slowDown`), or it does an hour's work while the virtual clock stands still.
- **Saving does not hold a program still.** The known issues said so, and a review showed that a program works as fast during a save as before it. It stands still in the pause before one.
