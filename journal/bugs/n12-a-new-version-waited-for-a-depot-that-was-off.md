# N12: a new table stopped its readers while a depot was off

**Found by** the review of 08e68a77.

**How it showed.** A depot had closed a week ahead and was switched off. A new table got 200, and a critical reader stood still until the depot was back.

**The cause.** The new version had to read that depot's last facts, and nothing checked that.

**The fix.** If any depot has closed ahead, the depots are asked first. The change gets 503, naming each silent one whose close is beyond the program's `progress` and whose facts a new run would read.
A fresh run of an earlier version now also does without a depot that owes it nothing, as only the newest did.

**The test.** `ChangesThatWouldWaitTest.aVersionThatNeedsFactsOfADepotThatIsOffIsRefused`.

**What it cost.** Such a change must wait for the depot, or begin a look-back after its last fact. A depot that is switched off just after it has replied still holds the new version up.
