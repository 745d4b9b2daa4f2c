# R2: A new fleet refused programs for facts that it had never had

**How it showed.** A fleet was founded with a retention of seven days. Two seconds later, a program that reads all facts got 422, because "facts have expired".

**Cause.** The retention's floor followed the closes, whether or not any depot had something to drop.

**Fix.** A depot asks for the first step of expiry only once it has a fact that old, or 256 KiB of log before its first later close. If some depot has left, the others ask as before, since its facts go by their time.

**Test.** `WrongTimeTest.theFloorStaysDownUntilSomeFactIsOldEnough`. `WallClockTest.aCloseAheadMakesNoFactOlder` expected the floor to rise in an empty fleet. It now has a fact, and keeps its upper bound.

**Cost.** Until the first step, a depot reads the start of its log once a second. A fleet that has had only closes for longer than its retention still refuses such a program.
