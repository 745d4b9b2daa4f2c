# A write-off chose the twin that had less

**How it showed.** The twins had gone back to [kept checkpoints](n8-twins-that-kept-a-checkpoint-saved-no-other.md), and had long since healed. Later a site was destroyed, a program was added, and the site was written off. The write-off chose a twin that had been cut off from the site, and an older program gave false alerts, labeled `written_off`, for scans that the other twin had held.

**Found by** reading, and confirmed by a scripted test.

**Cause.** A twin that has gone back counts only as far as its slowest program, until it has again what it forgot. Its note of that was never erased, and a new program has nothing of a dead site. So both twins counted as empty, and chance chose between them.

**Fix.** The note is erased after the first checkpoint that has all of that again. Until then only the programs of the checkpoint that the twin started from are compared with it, and no site that is written off already.

**Test.** `KeptCheckpointFaultsTest#aMuchLaterWriteOffChoosesTheTwinThatHasMore`.

**Cost.** None.

**Tried by a tester.** Its test fails without the fix, and a reading of the change found no fault. No twin was made to go back to a kept checkpoint on real processes.
