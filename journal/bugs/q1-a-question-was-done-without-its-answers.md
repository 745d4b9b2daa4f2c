# Q1: a question was done without its answers

**How it showed.** In the promise check's `roster`, with seed 819, a question about a table gave the founding rows alone, with a `through` of null. It needs no fault:

1. Found a fleet of two depots with a manual clock, and close d001 for ever.
2. Add a stream to the schema. Send d000 a fact of it at 5, and close d000 through 100.
3. Ask for that stream's facts, with no `through`. The reply is only `{"done":true}`. With `through=100` it has the fact.

**Found by** the promise check.

**The cause.** A new stream begins closed as far as a depot's others (G2), and its log does not mention that stream until its next close. `DepotPoll` took a stream that a reply lacked for one that had never been closed, so the question ended before the first fact.
Any depot that had not closed since the stream was added did this, and not only one that had left. A question that reads no stream goes by all of them.

**The fix.** `LogEnd.closeOf` follows the rule of `Mark.of`. `RestartRecovery` had the same mistake, which lowered the progress that a restarted node must regain before it vouches for a replacement. It uses the same method now.

**The test.** `QuestionsOfAddedStreamsTest`, which fails without the fix. The relative in `RestartRecovery` was found by reading, and has no test.

**What it cost.** Nothing.

A relative showed [while a depot joined](q1-a-question-was-empty-while-a-depot-joined.md).

**Tried by a tester.** Five streams were added on real processes after a depot had left, and before, while and after others joined. Every question about them that finished was right, also after each twin had restarted, and the test fails with the fix taken out.
Questions about tables, and a replacement after such a restart, were not tried.
