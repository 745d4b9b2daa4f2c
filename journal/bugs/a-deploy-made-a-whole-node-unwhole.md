# A deploy made a whole node say that it was not

**Found by** the benchmark, as `whole` that turned false with no fault, and traced by a model-written reading.

**Cause.** `whole` compares a node's twin with what the other twin reported some seconds ago. Each new program made the lane forget all reports. The next comparison was then with the other's very latest, or with nothing of the node's own.

**Fix.** `TwinLags` keeps its own reports, and forgets none.

**Test.** `WholeTest.aWholeNodeStaysSoWhileProgramsComeAndTheFactsGoOn` failed before.

**Cost.** None.
