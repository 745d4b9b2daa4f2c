# N6: an answer of the far future put off every change

**Found by** the review of 08e68a77.

**How it showed.** An answer streamed from a scan of 2099. A table with no `from` then got 200 and took force in 2099, for every reader.

**The cause.** A change cannot begin before an answer that has been delivered, and the fleet chose that time however far off it was.

**The fix.** Depots on the wall clock now refuse such a scan. For one that is less than a day ahead, is already stored, or comes under a manual clock, the fleet chooses no time that is over ten minutes past both the time of day and `progress`.
It answers 409 and names the programs. Such a fact puts nothing off if no reader has answered from it.

**The tests.** `ChangesThatWouldWaitTest`.

**What it cost.** Until that time the change needs an explicit time, or those programs deleted and added again. The answer has been delivered, so it cannot be given to another version.
