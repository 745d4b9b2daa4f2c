# D27: a lone depot's wrong close expired the fleet's facts

**Found by** a model-written review of the project's own records. It is what D6 left.

**How it showed.** Under a manual clock, history was loaded depot by depot, and the first was closed a year too far. Its facts expired, and no program could read the next depot's.

**Cause.** Depots that have nothing have no say in the fleet's time, so one depot's close decided it.

**Fix.** Where one of several depots decides alone, and no clock checks its closes, facts expire only once they are a retention older than its newest fact as well.

**What failed.** The first try was taken back, because all four tests of `LastCopyTest` began by expiring a scan with just such a lone close. Their setup now has one later scan, and their checks are as they were.
Counting the empty depots against the lone one would stop expiry for good in a fleet with depots that are never used.

**What is left.** In a fleet of one depot, its closes were the fleet's time, [until formats 9](d29-retention-inferred-what-time-it-was.md).

**Test.** `WrongTimeTest.norDoesAWrongCloseWhileTheOthersHaveNothingYet`.
