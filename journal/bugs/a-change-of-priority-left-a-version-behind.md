# A change of priority left the answering version in its old lane

**Found by** reading.

**How it showed.** By reading: with a version or a table scheduled ahead, a program said `critical` while the run that was answering stayed where it was.

**The cause.** The call moved only the program's own run, which is that of its newest version.

**The fix.** It moves every run that is in another lane, oldest first, and replies when none is left.

**The test.** `ChangesThatWouldWaitTest.aChangeOfPriorityMovesTheVersionThatIsAnsweringToo`.

**What it cost.** An earlier version has no second run while it is moved, so its answers pause until the new lane has read its look-back. If a later run is refused, the earlier ones stay moved until the old priority is put again.
