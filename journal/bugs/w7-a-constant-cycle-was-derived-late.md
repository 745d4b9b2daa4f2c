# W7: a constant relation that recursed through a negation was derived late

**Found by** the review of 08e68a77.

**How it showed.** A program worked out a rota from its constants, by a cycle through a negation, and used it to say which depots another negation reads.
Deployed over stored facts, it gave false answers with no needs. If only one twin did, the tally nodes halted.

**Cause.** Plans take every relation that reads no stream for whole from the beginning. But the engine decided nothing before its first cut,
so an earlier candidate found the rota empty, and an empty group of depots is always closed.

**Fix.** The engine derives such relations to their end, after the fixed ones and before anything that reads a stream (`Shape.Tier`).
They are saved where they were, so restored rows now look for their depots only once the whole checkpoint has been read.

**Test.** `ConstantCycleTest`, and its mutants.

**Cost.** Such a relation is always kept whole. Older checkpoints are still read.

## Attempts to break it

Six constant cycles, through negations, counts, sums and a state, were read in 21 ways: in filters at the depots, in groups of depots, as deadlines, beneath folded counts and in recursions.
About 80 such programs kept every promise against the oracle, also with a start or an end, and so did 30 seeds of the simulator that deployed only those.
