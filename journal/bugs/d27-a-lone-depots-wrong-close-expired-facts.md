# D27: a lone depot's wrong close expired the fleet's facts

**Found by** a model-written review of the project's own records. It is what D6 left.

**How it showed.** Under a manual clock, history was loaded depot by depot, and the first was closed a year too far. Its facts expired, and no program could read the next depot's.

**Cause.** Depots that have nothing have no say in the fleet's time, so one depot's close decided it.

**It is open.** We tried this: where one of several depots decides alone, facts expire only once they are a retention older than its newest fact as well. The case above then held on real processes.
But all four tests of `LastCopyTest` begin by expiring a scan with just such a lone close, so they failed. They need another way to that state first.
Counting the empty depots against the lone one would stop expiry for good in a fleet with depots that are never used.

**Test.** `WrongTimeTest.norDoesAWrongCloseWhileTheOthersHaveNothingYet`, which is expected to fail.
