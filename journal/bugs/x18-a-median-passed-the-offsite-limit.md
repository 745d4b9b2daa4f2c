# X18 again: a median passed the `offsite` limit

**Found by** an independent, model-written test of what goes out to users.

**How it showed.** Under `offsite 2h`, the shards gave the exact times of 50 facts ten days later. They had been kept as medians. A sum, a mean, the end of a `range` and `bucket(t * 60000, 1m)` passed too.

**Cause.** `FactColumns` listed the ways in which a value is handed on, and took all others for safe.

**Fix.** Whatever is computed from such a value counts, unless it is a count, the outcome of a test, or rounded. Rounding hides only a value that has kept its scale, and the functions that keep it are listed.
Only new texts are held to this. A deployed program must still get its next plan.

**Test.** `OffsiteStayTest#whateverIsComputedFromATimeCountsAsThatTime`, whose eight cases failed before.

**Cost.** A mean of times over a window that is longer than the limit is refused, since it may be the mean of one fact.
