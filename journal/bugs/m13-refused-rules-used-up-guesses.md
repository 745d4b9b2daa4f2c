# M13 again: refused rules used up guesses

**Found by** an independent, model-written test of what goes out to users.

**How it showed.** A list of 990 parcels got 422 for expired facts, or 409 for a past start, and the next 20 got 403.

**Cause.** The guesses were charged before those checks. Only a change of the outputs was looked for in advance.

**Fix.** A deploy looks for missing facts first. A replacement with guesses is first rehearsed by `Cutover` as far as its plans, in place of the one check.

**What we dropped.** A refund would let a question use the same guesses for nothing between the charge and the refund.

**What remains.** A refusal by the catalog itself, for want of room or after a race, still comes after the charge.

**Test.** `AbuseIT#aReplacementThatIsRefusedCostsNoGuesses`.

**Cost.** Such a replacement is planned twice. Not timed.
