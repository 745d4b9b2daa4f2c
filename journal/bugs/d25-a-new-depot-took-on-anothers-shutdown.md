# D25: a new depot took on another's shutdown

**Found by** an independent, model-written test of earlier leads.

**How it showed.** One depot was closed ahead for 90 days, and the other for the night. A depot that was added that night began closed for 90 days.

**Cause.** A newcomer begins at its sponsor's greatest close. Every depot that had closed ahead waited the same 15 s, and then they went by name.

**Fix.** A depot that has closed ahead does not sponsor while another opens sooner, even if that one is silent.

**Test.** `RosterTest.aNewcomerWaitsForTheDepotThatOpensFirstThoughThatIsSwitchedOff`.

**Cost.** The newcomer waits until that depot runs again or is written off, or until another's shutdown ends.

**A second find,** by an independent, model-written test of this fix. The only open depot had ended one stream, so it waited for the one that was shut, and that passed its 90 days on.
Either sponsor alone does lasting harm: one passes on its shutdown, and the other its end. Now both carry the news. The one that is shut records a `JoinOffer`, and the open one admits the newcomer, which begins with only the ended streams closed to the offer's time (`TwoSponsorsTest`).
If the depot that is shut had ended streams too, but fewer, it made no offer, and the newcomer waited for the shutdown's end. Its offer now names those streams, and the newcomer takes on only the ends that both have.

**Left.** If every depot has closed even one stream far ahead, the newcomer has all streams closed that far. Answers may have relied on that stream, and a join has one time for all.
