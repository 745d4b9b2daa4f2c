# A restart let a runaway finish

**Found by** `RunawayIT`, in one full run of the tests on another machine. It had passed in three full runs here.

**How it showed.** After both tally nodes were killed, a cross product of 801 scans was not suspended within 90 s. That looks like a slow machine, and we first took it for one.
Six runs on busy cores, with the program's meters printed while the test waited, showed it once more: it had given all 641,601 pairs and was at rest. It would never have been suspended.

**Cause.** A program that owed nothing when it was saved came back with the greater of its saved savings and an estimate. The estimate allowed one input's earnings for each tuple that was still to be joined, and those include the program's own derived rows.
Saved in its first moments, the cross product had 9,356 of them, and so 10 MB of savings where it had earned 0.8. The estimate dated from before checkpoints had the balance, and should have gone then.

**Our first wrong guess** was the packed answers, which earned 16 times their size in output when they were restored. None were packed here. It is the same mistake, and is mended with it.

**Fix.** A program that was at work goes on with just the balance that was saved. One that was at rest has at least what a long rest would leave. Restored answers explain their own bytes, and earn nothing. The engines' count of unjoined tuples is deleted.

**Elsewhere.** A depot's part is saved only at rest, with no balance. It keeps the savings of its size.

**Test.** `SavedRunawayTest.norDoesItEarnOutput` restarts at four moments. Without the fix, the program is never suspended in one of them. `RunawayIT` is unchanged.

**Cost.** Rows that reach a later stage between the start of a save and that stage's turn may earn nothing after a restart. We did not measure that, and it is seconds of input against a quota of minutes.
