# N61: a write-off barred every edit, and a count of a state was refused

**Found by** independent, model-written tests of the operator's tools and of a month in the operations room.

| how it showed | cause | fix |
| --- | --- | --- |
| After a write-off, a program that waits for `due` at each pickup's own depot got 422 for every change, for good | The lost depot had not told its last deadlines, so they counted as unending, and no shard can list a wait at a depot | Those waits went with the depot. So only the other depots' deadlines say whether one is open there. The shards are asked for theirs as before |
| A daily count of the open cases was refused once a fact had expired, although every case ends within three days | Only a state's output knew of its tuples' lifetime, and a read of it went back for ever | In a run with a start, each read of such a state says how old its insertion can be (`StateLifetimes.boundingReads`) |

**Tests.** `ChangesAfterADepotEndsTest.andLongAfterAWrittenOffOnes` and `OrdinaryWorkAfterExpiryTest.aCountOfAState…` were marked as known bugs. A wait that is open at a live depot still bars the change, with a test and a mutant.

**Cost.** None was seen. The rules of a state itself keep their plans.
