# A depot that has not joined makes its group wait for all

**Found by.** An independent, model-written check of the promises.

**How it showed.** `region` listed a planned depot in the north. The north's answers then waited for a silent depot of the south.

**Cause.** An answer must know that the planned depot has not joined below its time. Any one depot may admit it, just above its own closes (I7), so only the closes of all prove that.

**Not fixed.** Passing over the unknown name would give false answers: the silent depot may have admitted the newcomer, whose scan refutes the row. It is the same gap as that of [an excluded depot](b7-two-waits-that-a-rule-does-not-need.md), and needs the same new thing, a time in the catalog below which nobody may join. Refusing such a table would refuse ordinary work, and would not help a dispatch to an unknown depot.

**Test.** `NeedlessWaitsTest.aListedDepotThatHasNotJoinedDoesNotMakeItsGroupWaitForAll`, marked `@KnownBug`.
