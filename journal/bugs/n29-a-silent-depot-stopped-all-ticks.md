# A silent depot stopped the ticks of every region

**Found by.** Two independent, model-written tests, of the planner and of the promises.

**How it showed.** Under a manual clock, the north got 3 of its 12 hourly answers while the south was silent.

**Cause.** `TickYield` multiplied the rate of the last step by the lag. A step of 10 ms across an hourly tick made that rate huge, and only another step would have reset it.

**A fix that failed.** We counted the tuples that had been sent, and estimated those from before a restart. An independent, model-written test of the core broke both halves. A restart just before a daily report made the estimate huge again. And tuples that were long decided still counted, so 1,000 routes stopped after 20 hours, with 100 KB of state.

**Fix.** `TickYield` is gone. Each twin weighs the later stages that it runs, and tells the other shards of those that are not small (`TickPiles`). A stage goes by the largest pile as it does by its own state, and is woken when that shrinks. `waiting` names the depots that are behind while ticks wait for room.

We first asked only whether the lane had room. A test of a wrong close then ran for minutes, and we stopped it. The leash takes a later stage's tuples for input, so it must be told that ticks explain none of them.

**Tests.** In `LimitedTicksTest`: closes around each tick, a restart before a daily report, a long silence, and a pile at one shard of four. Two mutants.

**Cost.** One byte in each statement to the shards, and a few for each large pile. A pile overshoots by the tuples on their way. All that the later stages hold counts, so past a shard's part of 16 MiB, the ticks of a holiday wait for the time of day. A shard whose twins are both away is not weighed, so only the limit on outboxes bounds what is sent to it.
