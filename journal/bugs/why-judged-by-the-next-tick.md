# `why` judged by the next tick, and was refused for mixed columns (K35)

**Found by** the review of 08e68a77, as [a suspicion](m3-meaning.md). Who found the refusal of mixed columns is not on record.

**How it showed.** For `idle(d, w - 1h) :- tick(1h, w), ...`, `why` said `no candidate` of a row that a later tick would give. It could likewise say `refuted` of a row whose time is not its tick's.
And it was refused for an output that has parcels from one rule and open values from another in one column.

**Cause.** Where the row does not name its tick, the next tick stands for all later ones. [W16](w16-why-and-held-guessed.md) refused to rule a row out by that only if it had no time at all.
The probe read the output as a relation, and nothing may read a column that mixes tokens with open values.

**Fix.** The ticks of a probe are those that the row's values allow, by the analysis of bounds. If later ones are still left out, a row is never ruled out.
An output that no rule reads is probed rule by rule.

**Test.** Two cases in `QuestionsTest`, and `MixedColumnQuestionsTest`.

**Cost.** A row that has a time, but leaves its tick without an upper bound, gets 422 where it got `refuted` or `no candidate`.

**Still open.** In 727 calls on random programs, the compiler refused 5 probes before, and 1 now. That one counts a table's rows for a blinded parcel, and the probe would show the count beside the token.
It is marked `@KnownBug`. We did not try to fix it.
