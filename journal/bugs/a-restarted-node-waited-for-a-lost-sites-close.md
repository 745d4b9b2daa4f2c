# A restarted node waited for the close of a lost site

**Found by** the simulator, seed 900530364 at 1ba85ae45.

**How it showed.** After a write-off, an edit got 503 every 5 s, although all nodes were whole.

**Cause.** A node that starts asks the depots how far they have come, and vouches for a program once the twins have worked through all of that. One site replied with a close that the twins then never got, or lost with their disks, and was written off. The node dropped that site's log from what it waited for, but kept its close as the horizon of the ticks. No twin could reach that until another depot closed as far. On a wall clock that takes a moment, and under a manual one it can take for ever.

**Fix.** The horizon leaves out the sites that are written off, as it does at a node that starts after the write-off.

**Test.** `LostSiteEdgesTest.norForTheTicksOfACloseThatOnlyItHasHeardOf`. With the fix applied to 1ba85ae45, the seed passes.

**A wrong guess.** The first test named a time after that close, and passed without the fix. A node may give a bound in place of the exact time, if the change comes after it.
