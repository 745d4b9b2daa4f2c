# Answers that the release had erased came again

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** Answers were kept for two days, and a program's `min` looked seven days ahead. Two answers expired under 9e5374a43. The first table after the upgrade gave one again, and gave the other's key a second value.

**Cause.** [The fix of W60](w60-expired-answers-came-again-after-a-change.md) keeps an expired answer for as long as a change can meet it. The release had kept nothing, and no log knew that.

**Fix.** The record of a log's expiry gains a second time, through which nothing is left. A record with only one is the release's, and then that one stands for both. Copies of a log pass it on, and a change asks every node for it.
An edit or a table gets 422 if its look-back reaches that time, and the reply names the first time that passes. A program with no totals and exact stamps is never refused, since its catch-up repeats nothing. Nor is one whose facts of that time have expired, or one that reads all history, for which no time would pass.

**Not chosen.** To drop each row that catches up and is that old. It would lose an alert that a shorter window owes.

**Test.** `ExpiredAnswersAcrossChangesTest.aChangeWaitsUntilItCannotMeet…` empties both nodes in turn after the upgrade. Two mutants.

**Cost.** Such a program bars its tables for up to one look-back after the upgrade, unless the caller gives `handover=false`.
