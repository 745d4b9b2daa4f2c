# An upgraded state lost its first tuples

**Found by** the author of [W59's fix](w59-a-state-lost-the-changes-that-waited.md), from reading.

**How it would show.** A state with a lateness was deployed under formats 10, and the fleet was upgraded before that lateness had passed. A resume or another priority then left out every tuple that held at its start.

**Cause.** The old plan lists those tuples one lateness after the start, and this build's at the start itself. A new plan from the progress took them for given.

**Fix.** Such a run is not planned again from a progress until it has listed them (`EarlierFaults.owesItsFirstTuples`). It starts again with its stored plan, from its own start.

**Test.** `EarlierFaultsTest.aStateThatHasYetToListItsTuples…` holds that no new plan is made. We have not seen the loss itself: in our one try on real processes, the state's tuples showed their time, and the old build had listed them at once.

**Cost.** Within that lateness, a resharding cannot move the program.
