# N15: A rolling upgrade stopped at its first node, and one plan stopped a lane

**Found by** the review of 08e68a77.

**How it showed.** The first node that was upgraded from version 1 refused its partner, never got well, and could not go back. And a tally node that could not run one stored plan took no answers of that whole lane (K20).

**Cause.** The documents gave one way to upgrade, whatever the versions of the wire format. An answer named the send of the plan that it came from, so a node without that plan could not file it, and held up all that followed.

**Fix.** `up` refuses to install a build beside running nodes that it cannot talk to, and says to stop every node. The documents say so too. A node that cannot run a plan asks the others which output each send belongs to (`BorrowedOutputs`).
We first had twins name the output in each answer, but an older node would have halted on that.

**Test.** `RunningBuildTest`, and `StoredPlansTest.aNodeThatCannotRunAPlanStillTakesEveryAnswerOfItsLane`.

**Cost.** An upgrade across versions of the wire format still stops the whole fleet: this build does not speak version 1. A build of version 2 can be upgraded one node at a time. There is one new topic between tally nodes, which an older build ignores. So the lane still waits while only such builds can run the plan.

**Attempts to break it.** `up` writes the depots' options on every host, so the check also works on one with tally nodes alone. It sees only its own machine: a host whose nodes are all stopped is upgraded, and its nodes then refuse the others. A rolling upgrade from version 2 under load broke no promise.
