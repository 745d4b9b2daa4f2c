# N7: facts that expired during a backfill stopped a lane

**Found by** the review of 08e68a77.

**How it showed.** A new program needed one more column, and a step of expiry came within seconds. Every program of the lane stood still for good, in silence.

**Cause.** The new arrangement was ordered from the oldest fact, so that an older program could move to it. The depot let those facts go, and then refused the whole flow. No reader needed them, so none was blamed and nothing changed.

**Fix.** If no reader of an arrangement needs the expired rows, its floor rises to what the depot has, and it is ordered again.

**Test.** `ExpiryDuringBackfillTest`.

**Cost.** The older program moves later, so both arrangements are kept for up to its window.

**Attempts to break it.** Thirty more of the series of [N17](n17-a-silent-depot-stopped-running-programs.md) ran with a retention of 30 hours. Facts expired in eleven of them, and no program stopped.
