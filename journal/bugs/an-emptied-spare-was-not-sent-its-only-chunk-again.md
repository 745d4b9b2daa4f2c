# An emptied spare is not sent its only chunk again

**Found by** seed 1410307 of the simulator, at 2a58139b0. **It is open.**

**How it shows.** A spare lost its disk, and was still `catching up` 70 s after the faults had ended. Its site had a manual clock, and two entries in all. No fact or answer is at risk, but the site has no spare meanwhile.

**Cause.** Since 71dd18204 a spare's beats serve as receipts. This spare had fetched once, from position 0, and its beat had confirmed that chunk. Its new fetch from 0 then looks to `SpareFeed` like a repeat that has crossed a chunk, though none is on its way.
By our reading the site's next commit ends it, since a chunk that goes with a beat makes any earlier fetch count as lost. On the wall clock that is within a second.

**A fix.** In `SpareFeed.fetched`, a fetch also counts as lost if `flights.isEmpty() && from < sent`. The seed passes with that. It came after the last checks had begun, so it is not in the product.
