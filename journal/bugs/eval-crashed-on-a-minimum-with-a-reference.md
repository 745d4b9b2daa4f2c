# `eval` crashed on a minimum that reads a reference

**Found by** an independent, model-written test of the core.

**How it showed.** "The next scan on a priority route" over a late stream with a blinded column ran on a fleet. A trial of it got 500, and `eval` ended with a `NullPointerException`.

**Cause.** `Placement` tries a second layout in a copy of the namespace. When that one won, `PurgeWaits` was still given the original, which lacks its relations.

**Fix.** `Placement` adds those waits itself, with the names of the layout that it has chosen.

**Test.** `PurgeTest.aMinimumThatReadsAReferenceAmongLateFactsIsPlannedForOneProcess`. It costs nothing.
