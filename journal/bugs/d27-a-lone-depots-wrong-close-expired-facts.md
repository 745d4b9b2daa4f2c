# D27: a lone depot's wrong close expired the fleet's facts

**Found by** a model-written review of the project's own records. It is what D6 left.

**How it showed.** Under a manual clock, history was loaded depot by depot, and the first was closed a year too far. Its facts expired, and no program could read the next depot's.

**Cause.** Depots that have nothing have no say in the fleet's time, so one depot's close decided it.

**Fix.** Where one of several depots decides alone, facts expire only once they are a retention older than its newest fact as well.
Counting the empty depots against it would have stopped expiry for good in a fleet with depots that are never used.

**Test.** `WrongTimeTest.norDoesAWrongCloseWhileTheOthersHaveNothingYet`.

**Cost.** Such a depot keeps its last facts until newer ones come.

**Left.** A wrong close together with an equally wrong fact is believed. So is any close in a fleet of one depot, up to its newest fact.
