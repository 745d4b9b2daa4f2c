# A silent depot stopped the ticks of every region

**Found by.** Two independent, model-written tests, of the planner and of the promises.

**How it showed.** Under a manual clock, the north got 3 of its 12 hourly answers while the south was silent.

**Cause.** `TickYield` multiplied the rate of the last step by the lag. A step of 10 ms across an hourly tick made that rate huge, and only another step would have reset it.

**Fix.** It counts the tuples that were really sent. Only those from before a restart are estimated, over at least a period. `waiting` names the depots that are behind while ticks wait for room.

**Test.** `LimitedTicksTest.norDoesItWhenClosesComeJustBeforeAndAfterEachTick`, with and without a restart.

**Cost.** A few numbers for each stage. Tuples that a later stage has already decided still count, so a very long silence can use up the room early.
