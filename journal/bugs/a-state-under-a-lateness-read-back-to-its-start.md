# A state under a lateness read back to its start

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** A state's tuples all ended within 10 hours, and facts were kept for 4 days. On day 10 an edit for the next day got 422 for expired facts, and a resharding was blocked. Without `late 3h` on its stream, both passed.

**Cause.** Under a lateness, each rule of a state gets a bare wait for the moment after its start: a negation that no fact can match. The look-back took that for a read of the facts of that moment. So any run that went on in the middle of a version needed all facts since the version began.

**Fix.** A bare wait reads nothing, and no longer counts for the look-back. The plan is as it was.

**Test.** `OrdinaryWorkAfterExpiryTest.aStateUnderALatenessGoesOnUpToAnEditOfTomorrow`, with a mutant. The finder's script holds.

**Cost.** None is known.
