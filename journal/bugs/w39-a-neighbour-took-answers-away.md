# A neighbour took answers away where a sum wraps around

**Found by.** An independent, model-written test of the store.

**How it showed.** `h > g + 1` lost its answer for the greatest `g` beside a program with `h > g + 0`.

**Cause.** A family of sifts took every sum for monotone in its constant.

**Fix.** A constant in a sum is a threshold only if the sum cannot overflow: it is of clocks and of constants up to 2^53. The guard that evaluated the tightest sums of negations is gone.
Extending that guard would have missed `PartnerClocks`, which discards rows before any condition runs.

**Test.** `TriggerFilterTest.aSumThatWrapsAroundForOneProgramKeepsItsRowBesideAnother`, in four forms.

**Cost.** Programs that differ in a constant added to another column, as in `due + 1h`, no longer share a search. That was not measured.
