# R2: A new fleet refused programs for facts that it had never had

**Found by** the promise check, in `unusual-expiry` with seed 813.

**How it showed.** A fleet was founded with a retention of seven days. Two seconds later, a program that reads all facts got 422, because "facts have expired".

**Cause.** The retention's floor followed the closes, whether or not any depot had something to drop.

**Fix.** A depot asks for the first step of expiry only once it has a fact that old, or 256 KiB of other entries before its first later close. If some depot has left, the others ask as before, since its facts go by their time.

**Test.** `WrongTimeTest.theFloorStaysDownUntilSomeFactIsOldEnough`. `WallClockTest.aCloseAheadMakesNoFactOlder` expected the floor to rise in an empty fleet. It now has a fact, and keeps its upper bound.

**Cost.** Until the first step, a depot reads each old entry of its log once more. A fleet that has had only closes for longer than its retention still refuses such a program.

**Attempts to break it.** No program can be accepted whose facts are gone: the fix only puts a proposal off, and a depot still drops nothing above the floor that the catalog has.
But under a manual clock, 40,000 new facts before the first close passed for a long stretch of log, and the floor rose over nothing. Facts no longer count towards that stretch, and the log is searched a slice at a time (`WrongTimeTest.howeverManyNewerFactsCameBeforeTheFirstClose`).
A second reader found the changed `WallClockTest` stricter than it was: it keeps the upper bound, and fails if a close ahead raises the floor at all.
