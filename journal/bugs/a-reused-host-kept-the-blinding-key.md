# A host that a depot had left kept the blinding key

**Found by** an independent, model-written test of the operator's tools, on real fleets.

**How it showed.** A spare was removed, and its host became a tally node. `keys/HOST`, which the manual says to copy there, still had the key that reads every token.

**Cause.** Copies of the key were made, and never taken back.

**Fix.** `BlindingKeys.distribute` leaves exactly the copies that the configuration calls for. `remove-node`, `move-node` and `add-tally` call it, the last also for copies that earlier builds left.

**Test.** `BlindingKeysTest`. **Cost.** None. The copy on the old machine itself goes when that is wiped.
