# D27: a wrong close at most depots expired fresh facts

**Found by** a model-written reading of the known issues.

**How it showed.** Under a manual clock, `depot close --all` with a wrong year expired the facts of yesterday, under a retention of a week.

**Cause.** Where several depots agreed, their plain closes counted past the time of day, so that played traffic could expire.

**It stays, and is in the guarantees.** The fix below was built, and taken back. It was later [put in after all](d36-a-wrong-close-and-a-late-retention-deleted-facts.md).
It is one more guess about what the times mean. And it broke what `CallerLimitsTest` demands of the released product: that traffic which begins today may be played ahead, and then expires by its closes.

**The fix that was tried.** The facts say whether traffic is played. Unless the latest facts of most depots are over a day ahead, or from before 2000, the fleet's time stops at the time of day. So a fact with a real time never expires sooner than it would on the wall clock. A depot that decides alone had such a limit already.

| option | why not |
| --- | --- |
| Expire only on the admin's call, or once a fact has been stored for a retention of real time | A load of a year's history under a retention of a week would have to fit the disks whole. Every trial of retention under a manual clock closes and then expects the expiry, and would wait for days |
| Take only facts that are a day ahead for played (built) | Seven tests of the first few classes failed. Their times are hours from 1970, as in the tutorial, and their time of day is 1970 too |

**What is left.** An old history that is closed too far expires. It is older than the retention by the time of day too, so the right close would only have put that off until the depots reach the present. The two expected failures in `WrongTimeTest` are of that kind.

**Test.** `WrongTimeTest.aWrongCloseThatEveryDepotGetsAgesNoFactByMoreThanTheTimeOfDay`, with a mutant.
