# An upgrade beside a holiday gives no new version

**Found by** an independent, model-written test of upgrades, on real processes. Both faults are open. We read the code and weighed the options below, and built none.

| how it shows | cause |
| --- | --- |
| A program with [W57's wait](w57-a-wait-with-no-value-was-given-a-least-length.md) and a misspelt zone gives a false alert and loses a true one, while a depot is closed ahead and off | Its new version would need that depot's facts, so the restart is refused, and the old plan runs meanwhile |
| A short sum stays suspended while any depot is closed ahead | After a start, a suspended program's answers are bounded by the furthest close of any depot. A version at that time is too far ahead to choose |

| option | why not |
| --- | --- |
| Make the version anyway, or suspend the run | Every alert that waits for the end of a day in a depot's zone would stop for the holiday, though nearly all have right zones |
| Do that only if a table has a name that is no zone | It would turn the wrong answer into a wait. It needs each zone traced through the stored plan, and misses zones in facts and divisions by zero |
| Drop the old run's delays in place | No checkpoint says which rows it has sifted |
| Bound a suspended sum by the depots that it waits for | That bound keeps a version from beginning below delivered rows, and this build does not load the old plan that would show those depots |

**What helps.** With the depot's nodes on, the first program gets its version and is right, so the upgrade's steps now say to start them. For the sum they say to upgrade outside a holiday.

**Tests.** Two known bugs in `EarlierFaultsTest`, and the first one's control.
