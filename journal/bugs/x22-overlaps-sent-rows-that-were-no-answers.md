# X22: overlapping versions sent rows off site that never became answers

**Found by** the checks of formats 9.

**How it showed.** After an edit of `seen(parcel, day)`, the rows of that day left their depots under both texts, to be compared on the shards. Only those that both gave became answers.

**Cause.** The old version evaluated the next one's rules, and joined the two by their rows.

**Fix.** [Nothing is compared.](../a-change-stops-the-old-version.md) Each test of a catch-up reads one row or one fact, so a depot makes it itself.

**Tests.** `RowsOpenAtAChangeTest.noRowLeavesItsDepotThatIsNoAnswer` and `aCatchUpSendsOnlyAnswersAndNoneFromBeforeTheStart` tap the depots' links. The first was marked as a known bug.

**What is left.** A row can leave and then be dropped by the log, as a repeat or a second total. So can one of a scheduled version that is overridden before it begins.
