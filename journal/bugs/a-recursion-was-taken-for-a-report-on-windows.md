# A recursion was taken for a report on windows

**Found by** the simulator: seed 38 of the squeeze "seals are lost while their data gets through".

**How it showed.** An edit of a recursive program was refused with "nothing bounds the windows". The lost seals were not the cause.

**Cause.** The output showed a rounded clock, so `WindowCut` took it for a report on windows. But its rows follow from its own rows of any other time, so no window ever ends.

**Fix.** A recursive output whose windows draw on facts of any time is divided at a clock, like every other unbounded join.

**What stays.** As for those joins, the old version uses only facts up to the clock, and the reply warns of that.

**Test.** `DivisionTest.aRecursionThroughAllWindowsIsAnUnboundedJoin`.
