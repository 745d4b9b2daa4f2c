# N44: a depot took no more news after the catalog had lost a change

**Found by** a model-written review of the project's records.

**How it showed.** Only one depot had heard of a program's removal, and the voters went back to old disks. That depot then refused all news of the catalog, and never ran the program again. So it did if the id of a lost program was given to another.

**Cause.** A depot keeps what it derives by the program's id, so it refuses an id that changes its meaning. The voters cure that with a new id. But that evaluates the program afresh, which is refused once its facts have expired or are written off.

**Fix.** Where no new id can be had, the depot gives way. It stores the news, starts its state machines again, and drops all that it had derived before they run. It is then like a member that has just copied the log, which is an ordinary event. The states in the log are filed by id and reign, so none can pass for another program's.
Dropping at once would not do, since its feeds could write more before they stop.

**Cost.** Each node of that depot starts again once, and derives all its programs from the log.

**Tests.** `ReusedIdTest.aLostRemovalHealsThoughTheProgramsFirstFactsHaveExpired`, and the test after it.

## Two lanes kept what they had derived from an abandoned log

We found this while reading for the fix. A log that gave up committed entries dropped the checkpoints of the normal lane alone. A critical or background program could then go on from state that followed from facts which the log no longer had. We made no wrong answer from it.
All three places now drop every lane's. **Test:** `LogTest.whatAnyLaneHasDerivedGoesWithAnAbandonedLog`.
