# X7: `why` used up the critical program's cap

**Found by** the review of 08e68a77.

**How it showed.** One analyst's `why` drew nearly all of the cap on `missing`, and the next alerts suspended it.

**Cause.** A probe and a held row were charged to the program's cap as well as to the caller's.

**Fix.** They draw only on the caller's cap and the fleet's. While there are critical programs, nothing else may draw on the last quarter of the fleet's cap.

**Test.** `WhoseCapTest`.

**Cost.** Beside a critical program, the others meet the fleet's cap a quarter sooner. A program's cap no longer bounds `why` and `held` about it, so cap the author for that.
