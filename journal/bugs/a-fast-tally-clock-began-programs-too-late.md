# A tally node's fast clock began programs and tables too late

**Found by** an independent, model-written test of changes to running programs.

**How it showed.** A program that was deployed at such a node started in the future, and so did an edit of it. A table began late, so the old one stayed in force.

**Cause.** The default `start`, the default time of a table with no reader, and a time that is planned ahead all took that node's own clock.

**Fix.** All three ask `Clerk.timeOfDay`, which takes the time that half of the sites report if the node is over 250 ms ahead of it. Always taking the lesser would put every start a little before its request.

**What stays.** A node that has heard from no site since it started has only its own clock.

**Test.** `TableInForceTest.norDoesItTakeItsOwnClockForNow`. No test gives a real process a wrong clock.
