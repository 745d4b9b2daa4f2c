# A version left its old lane too soon

**Found by** model-written tests of changes of priority. It is what [an earlier fix](a-change-of-priority-stopped-a-program-for-a-holiday.md) left.

**How it showed.** A program stood still for a depot whose facts its old lane had: if it was edited during a change of priority, or if it had a version scheduled and the depot went off during the change.

**Cause.** Only the newest version could have a run in an old lane, and any new schedule of runs dropped that.

**Fix.** The run of each version has a previous run of its own, which it keeps for as long as it goes on. Two refusals with 503 went with that.
The two changes of the catalog have new forms, so that a log of formats 8 replays as it did on the nodes that have applied it.

**Tests.** `EditWhileMovingTest`, `MovingOnHolidayTest`, `MovedOnHolidayTest` and `PriorityOnHolidayIT`.

**Cost.** Every version runs twice until the new lane has caught up.

**Left.** An edit that must plan the old version again starts it afresh, with or without a move, and so needs the silent depot's facts.
In the simulator we could not make an alert wait that needs only another region.
