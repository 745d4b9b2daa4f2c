# An edit gave rows that were long finished

**Found by** an independent, model-written month in the operations room, and by the checker of changes, whose two finds had been listed as known issues.

**How it showed.**

1. Renaming a level in the room's alert raised a second alert for each parcel of the last two weeks.
2. If one rule of an output had a join with no bound, an edit gave the whole history of the other rules again.
3. A table soon after a program's start gave a row from before that start, if the row showed its day.

**Causes.** The room's alert has too many ways to be tested, so every row within its longest wait caught up. The test for an unbounded join decided for the whole output. And the test of a row's shown time did not look at the start.

**Fixes.**

1. `SharedWaits` finds the highest relation that the change leaves alone and that every row rests on. Its rows are the same in both versions, so they are tested as facts are, by their own columns. That alone would only put the second alerts off until the next table. So `Respellings` also finds the constants that an edit has renamed in an otherwise equal rule, and the log drops a row that catches up if it has it in an earlier spelling.
2. Only the rows that rest on a fact of the unbounded rule go back to the start.
3. Where one row can have several stamps, the test of the row takes only derivations that are final after the start.

**Mistakes on the way,** both found by an independent, model-written reading. `Respellings` first took any renamed constant, so `watched("P2")` passed for a spelling of `watched("P1")`, and lost an alert. It now takes only the heads of an output's own rules. And the rows of a shared relation were the only test even where the new rules picked other ones of them, which could lose an alert too.

**Not chosen.** The log could withhold a row in exchange for a like one that the new version no longer derives. A model of that lost an alert in 2 of 1,020 chains, where a change disowned one alert and hastened another.

**Tests.** `FinishedRowsTest` and `RespeltAlertsTest`, with two mutants.

**Cost.** None. Planning the catch-up of that rename took 5.3 s and read 31 days of facts. It now takes 0.3 s, and finds that no catch-up is needed.

**What stays.** A change beneath the room's waits, such as a table of zones, still catches up on every row of the last 16 days, and the reply says so. A parcel whose deadline that moves gets a row with the new one.
