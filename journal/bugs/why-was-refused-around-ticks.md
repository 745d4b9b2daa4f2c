# `why` was refused for some rules with ticks

**Found by** a run of random programs with many ticks. The review of 08e68a77 had listed refusals of `why` as K35.

**How it showed.** On random programs with many ticks, `why` was refused for 13 of 476 rows. Four of them got `tick-without-need`, though the program itself was accepted.

**Cause.** A probe takes a rule apart. A tick inside a count may then be left without the negation whose wait made it lawful.

**Fix.** Such a probe is planned again without that check. All its rows are true, so it shows that a row is derived, or that it waits.
A row of the probe may be missing, since a tick that it rests on may not have been made yet. But no candidate rests on such a tick. So the row is ruled out if it has no candidate, or if rows that the probe did give refute every one (`Candidates.areAllRefuted`).
In any other case that verdict is still refused, as when the rule goes on to read a relation that has a tick, or depends on private values.

Eight others were told that the row has too many ticks to look through. That refusal keeps the next tick from speaking for all later ones, and we left it. One probe would have put blinded values in order.

**Test.** `WhyOfInnerTicksTest`.

**Cost.** Those probes are compiled twice.

**Tried by a tester.** On real processes, 50 programs with a tick inside braces were asked about 400 times, at four stages of uneven closes. No row that was ruled out came later, and none that was called derived failed to come. 18 calls were refused for too many ticks, and none as `tick-without-need`.
