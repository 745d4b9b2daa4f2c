# An ordinary restart passed for a rollback

**Found by** an independent, model-written attempt to break the fixes of [N44](n44-stops-that-needed-an-operator.md) and [D28](d28-a-site-and-the-catalog-that-both-go-back.md).

**How it showed.** The voters restarted while a depot was off, and a spare was removed. An addition to the schema then got 503. And an added depot with a moved member asked for `accept-loss`, if the voters had restarted before its first start.

**Cause.** Any start of the voters that some node misses leaves a gap in the versions. Its readers each guessed whether changes could have been lost. One took every gap for a loss. The other asked whether its own disk had been intact since, by a record that any removal or reboot resets.
That guess was also unsafe: an intact voter may have been down while the other two made a change and lost it.

**Fix.** The voters decide it once, as they start. Each tells the others whether its host vouches for its disk. A change was on most disks, so none can be lost unless most are in doubt. The gap stores that verdict, and both readers use it. `IntactLogs.reachBackTo` is deleted.
Leaving no gap at all would be less code. We kept it, since it costs nothing, and then no id is used twice even where a host vouches wrongly.

**Cost.** One flag in a gap and between voters. Gaps of formats 8 lack it, and count only if they followed a lost log.

**What is left.** A machine that is rolled back whole looks just like one that has rebooted. So both waits remain if most voters reboot together.

**Tests.** `LostAdditionTest.norWhateverElseBefallsTheNodeThatIsAsked`, `LostAdditionTest.itDoesAtAnIntactVoterThatMissedWhatTheOthersLost` and `MovedNewcomerTest.alsoAfterARestartOfTheVotersUnlessTheirDisksWentBack`.
