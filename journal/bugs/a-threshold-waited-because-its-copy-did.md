# A threshold waited because its copy did

**Found by** the simulator, seed 1500460: after a resume, a row came after the `progress` that should have covered it.

**Cause.** The guards of a `start` copy a rule. A threshold streams in the copy that feeds the output, and waits in one that only a negation reads.
A rewrite for blinded values keeps each point waiting that waited before. The two points were equal, so both then waited, and the rows had later stamps than the guards assume. By reading, a second resume could have dropped them.

**Fix.** A point that streams anywhere is not kept waiting. The copy beneath the negation waits by the usual rule.

**Test.** `BlindedStartTest.aThresholdThatStreamsStillDoesAfterAStart`, with a mutant.
