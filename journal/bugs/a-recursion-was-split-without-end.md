# A recursion with a constant parcel was split without end

**Found by** the simulator's seed 1700133.

**How it showed.** A program that was accepted alone was refused as a replacement, after half a minute: "one column cannot hold both blinded and open values".

**Cause.** The guards of a start brought a constant into a recursion over parcels. `SplitMixedRelation` parted it into listed and found values. The recursive rule that read the listed part had a fact too, so it went to the found part. `MatchListedValues` then made its value a listed one, and the found part was mixed again. That went on until the limit on growth, from 32 rules to 578, in each of six attempts.

**Fix.** Such a rule moves to the listed part that is there already. It must add no value to that part's lists, in any column, since depots were told those. Otherwise the found part is split once more, which happens once for each new list.
The seed's version now takes 16 million steps of the compiler's budget, and took 629 million.

**Tried first.** To put the rule into the listed part at the split. That part then counted as blinded before its values were matched, and was itself split without end. Nor would that have covered two relations that feed each other.
Earlier we had blamed the prover of bounds, where the time was spent, and raised the budget.

**Behind it** the seed had a second refusal, "too complex to plan". A version with a start, an end and a bridge had 304 rules, and the splits made 1,647 of them. None was needed, since the depots derive the constant's row and blind it. Over 100 rules, the planner now tries without splits first. That run takes 401 of its 720 million steps, which is still some 25 s.

**Tests.** `PlansOfDividedVersionsTest`. The last two recursions in `blinded.dl`, against the oracle. Both were refused before.
