# An open window kept a replaced table

**Found by** the model-written check of promises, under a wall clock, with seed 31.

**How it showed.** A count by 5 s was edited to 3 s, and a table followed a second later. The window that spanned the edit was still open then, but came with the replaced table.

**Cause.** An edge left the old version every window with a fact up to the previous change's clock, so that none of an earlier version's came again. A window that spans that clock is no earlier version's.

**Fix.** A report's edge takes only the windows that end by that clock. Doing so for alerts too repeated some, as seed 1403 of `ChangesAgainstEachAloneTest` showed.

**Test.** `RowsOpenAtAChangeTest.aWindowThatSpansAnEditOfItsLengthSeesTheTableThatComesWhileItIsOpen`.
