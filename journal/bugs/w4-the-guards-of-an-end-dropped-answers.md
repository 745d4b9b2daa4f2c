# W4: the guards of an end dropped answers

**Found by** the review of 08e68a77.

**How it showed.** `ask`, replacements and new tables lost answers whose need named no depot or had no time. A version between two others lost some more.

**Cause.** `EndGuards` compared a need's time with the end even where the engine waits for nothing. Its comparisons also gave the analyzer bounds, so a guarded version stamped a row earlier than its neighbours did.
`ExactStamps` made the first mistake too, and took a wait for the depots of a table as always showing in the stamp.

**Fix.** `StampTests` makes the guards of both starts and ends. A wait counts only if it names some depot. Its time is computed by the functor `WAIT_TIME`, with the engine's own code for waits, and no analysis takes a bound from that.
`ExactStamps` relies on a wait for a table's depots only where `AwaitedDepots` shows that there is one.

**Tests.** `VersionBoundariesTest`, and `SplitByTimeTest` on random programs.

**Cost.** A few more programs count as inexact, so a replacement evaluates their old version again.

## Attempts to break it

The 1,650 cases of [W1](w1-a-withheld-derivation-hid-a-later-one.md#attempts-to-break-it) each ended a run at a random time, and none lost a row.
