# `why` read all facts for a window that ends at another relation's column

**How it showed.** Once facts had expired, `why` of the complete alert got 422, unless its rules repeated a constant bound that `vouched` already gave them.

**Cause.** A probe takes a rule in phases. It had learnt to give each phase the windows that follow from the whole rule. But the test of whether the *next* phase fails had none, and the bound came only in a phase after that.
Our first guess, that the invariants of `vouched` lost the bound, was wrong: 33 of the probe's 35 outputs had it.

**Fix.** `Phase.withinWindowsOf` gives those windows to what the next phase adds, too.

**Test.** `WhyAfterExpiryTest`, now that `lost.dl` repeats no bound. Three of its four cases failed before.
