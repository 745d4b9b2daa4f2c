# A change from before the upgrade kept its old catch-up

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** Under 9e5374a43, a table and two edits were scheduled for the next night. The fleet was upgraded at noon. In the night one report lost the day's total, another gave it two, and a state lost a case: W58 and W59, on the build that had fixed them.

**Cause.** A change is planned when it is asked for, with its catch-up, and the catalog keeps those plans. The upgrade looked only for short sums and for waits with no value.

**Fix.** A program whose newest run is of an earlier build, and whose progress has not passed that run's beginning, begins again as a new version. That makes its scheduled versions again too, for the same times. It goes the way of a wait with no value: the old runs go on until then, and also if no new version can be had.
Our first fix did that for any program with two runs. The stored fleets of formats 3 to 10 showed that a change which was over then got a needless version too.
To plan only the catch-up again would not do, since the guard against a second total is in the version's own run. To stop the old runs at once would suspend right alerts whose facts have expired.

**Test.** `EarlierFaultsTest.aChangeThatAnEarlierBuildHasScheduledIsPlannedAgainOnce`, with a mutant. The finder's script holds on a fleet of 9e5374a43.

**Cost.** Such a program gets two more versions, and works through its look-back once.

**What is left.** If the change's time passed while the fleet was down, its old catch-up can run before the new versions are made. That is no race: a node that has restarted agrees to a change only once the program has given again all that the depots' closes allow (`EarlierFaultsTest.alsoIfItsTimePasses…`, a known bug). Three cures were worked through against the code, and none was built:

| cure | why not |
| --- | --- |
| Hold the scheduled runs' answers as a fence does | A lane that holds answers cannot save its places, and a program that holds some never counts as drained. So the change that would end the hold waits for the hold |
| Park them at the gate | The restarted node must then go by a bound, as for a suspended program. The new version begins at that bound, and so passes over any second scheduled change. The parked rows and a state's backdated changes would also need a rule that discards them |
| Refuse to run those plans, as for a short sum | A program whose new version cannot be had, as when it waits for `due` on expired facts, would be suspended although its answers are right |

The same test found that W60 came back for [answers which 9e5374a43 had erased](answers-that-the-release-had-erased-came-again.md).
