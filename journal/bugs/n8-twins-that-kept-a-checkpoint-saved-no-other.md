# N8: twins that kept a checkpoint saved no other

**How it showed.** Each twin had suspended a different program, once facts had expired. A site was destroyed just as both crashed, and was written off. A third program then gave false alerts, labeled `written_off`, for scans that both twins had held for minutes.

**Found by** a tester of [the fix of N8](n8-ordinary-programs-were-suspended.md), which caused it.

**Cause.** A twin kept the last checkpoint that had the suspended program by making no other. So all that came later was in memory alone, for as long as the fault lasted. Both twins also went back to those checkpoints at the same moment, and had nothing newer until they had caught up.

**Fix.**

- The twin copies that checkpoint aside, with its rows and outboxes (`KeptCopy`), and then saves as usual. It still vouches for nothing, so its senders keep all that has come since.
- A node that asks for the twin is lent the kept copy, as it was before, since the newer checkpoint lacks the program.
- Only one twin goes back at a time, and only if the other has saved as much of every log (`TurnToGoBack`).
- A write-off chooses the twin with the most entries, added up over its programs. That would favour one that has just gone back, since it has one more program. Until such a twin has again what it forgot of the lost site, it counts for one program only.

**Tests.** In `KeptCheckpointFaultsTest`, `aSiteIsDestroyedJustAsBothCrash` is no longer a known bug. `aSiteIsDestroyedJustAsOneGoesBack`, `evenToACheckpointThatHasMostOfTheLog` and `aSiteIsDestroyedAndThenOneTwinLosesItsDisk` are new, with three mutants.

**Cost.** A lone suspension, where facts may expire, now writes the twin's store once more, and no checkpoint is made until that is done. The disk needs room for that copy twice over, or the twin keeps none, as it already did on a short disk.
A restart no longer tries the program again by itself: the twin must go back, which needs the other twin. An offer of a copy has one more flag at its end.

**What remains.** While one twin catches up, only the other has the newest part of the logs. If that one loses its disk then, and a site is destroyed too, that part is lost.

**Tried by a tester.** On real processes, each twin was made to suspend a different program once facts had expired. The twins healed with every answer after kills as one went back, and after the loss of one disk. A site that was destroyed as both crashed, or as one went back, caused no false alert, but the write-off left the chosen twin's program suspended.
