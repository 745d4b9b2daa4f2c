# N15: A rolling upgrade stopped at its first node, and one plan stopped a lane

**How it showed.** The first node that was upgraded from version 1 refused its partner, never got well, and could not go back. And a tally node that could not run one stored plan took no answers of that whole lane (K20).

**Cause.** The documents gave one way to upgrade, whatever the versions of the wire format. An answer named the send of the plan that it came from, so a node without that plan could not file it, and held up all that followed.

**Fix.** `up` refuses to install a build beside running nodes that it cannot talk to, and says to stop every node. The documents say so too. A twin now names an answer's output, which any node knows from the source.

**Test.** `RunningBuildTest`, and `StoredPlansTest.aNodeThatCannotRunAPlanStillTakesEveryAnswerOfItsLane`.

**Cost.** An upgrade across versions of the wire format still stops the whole fleet: this build does not speak version 1. Answers have a new form in outboxes and on the wire, one byte longer. The old form is still read, and still needs its plan.
