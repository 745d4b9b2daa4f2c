# A close ahead waited for newer programs

**Found by** the model-written promise check of clocks, on real processes. The release had shown it once too, and it was put down to overload.

**How it showed.** `depot close --ahead` said `saved: false` ten times in 30 s. Nothing had failed, but programs were being resumed, moved and replaced about once a second, and their new runs waited up to 10 s for their history.

**The cause.** The depot rightly asks only about the programs that were there at its first call. But a checkpoint vouched for one position, the least of all its programs. With a new run always on its way, that was 0 in some lane at every checkpoint. The earlier test deployed one text again and again, whose rows the shard had already.

**The fix.** A checkpoint also tells the last program up to which all have the log through the close ahead, with the arrangements that they read (`Saved.Ahead`). Expiry still goes by the old claim.

**Tests.** `EarlyCloseAheadTest.norDoThoseThatAreAlwaysWaitingForItsHistory` failed without it. Two more cases show that an older program still holds the depot. The cause was inferred from the check's record and logs, and repeated in the simulator.

**The cost.** Two more numbers in a reply. While programs keep changing the depot waits for the twins' ordinary checkpoints, which are 10 s or more apart.

**A wrong guess.** Three seeds that failed with "a close ahead" looked like this bug. They were [full lines](../ten-thousand-seeds-of-formats-11.md).
