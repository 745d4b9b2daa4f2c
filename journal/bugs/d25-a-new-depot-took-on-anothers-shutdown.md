# D25: a new depot took on another's shutdown

**Found by** an independent, model-written test of earlier leads.

**How it showed.** One depot was closed ahead for 90 days, and the other for the night. A depot that was added that night began closed for 90 days.

**Cause.** A newcomer begins at its sponsor's greatest close. Every depot that had closed ahead waited the same 15 s, and then they went by name.

**Fix.** A depot that has closed ahead does not sponsor while another opens sooner, even if that one is silent.

**Test.** `RosterTest.aNewcomerWaitsForTheDepotThatOpensFirstThoughThatIsSwitchedOff`.

**Cost.** The newcomer waits until that depot runs again or is written off, or until another's shutdown ends.

**Left.** If every depot has closed even one stream far ahead, the newcomer has all streams closed that far. Answers may have relied on that stream, and a join has one time for all.
