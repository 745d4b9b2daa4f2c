# N36: two damaged twins stopped their lane, and told only the log

**Found by** an independent, model-written check of the known bugs, after a seed of the simulator.

**How it showed.** With a retention and one flipped bit at each twin, the lane stood still, and health had nothing to say.

**Cause.** A damaged checkpoint may be the last copy of a program's state, so `Berth` keeps it and waits for a copy. If both do, none comes.

**Fix.** A damaged twin used to be silent, like a node that is down. It now replies that its copy is damaged, so each can tell that no copy will come. It then resumes every program that nobody can lend, which loses nothing if the look-back is stored, and rebuilds the shard.
If some program cannot be resumed, the checkpoint is kept until its files have failed every check for 3 minutes. Then it is erased, that program is suspended, and the lane goes on. While any tally node is silent, it is kept for good. The node's warning names the shard and the programs meanwhile.

**What was tried first.** A warning alone, which left the lane waiting for the operator. Lending each other the good files cannot work, since the twins write different files.

**Tests.** `TwinFilesTest#aProgramWhoseLookBackIsStoredGoesOnByItself` and `#andAProgramThatNeedsNoExpiredFactRunsMeanwhile` failed before the fix. The reproduction on real processes holds, with and without its trigger.
`anEmptyTwinGivesNothingUpWhileTheLastCopyIsDamaged` could no longer mend its file, because the program had gone on without it. It keeps that case, and has a second one in which expired scans are still pending.

**Cost.** A new message between tally nodes. State that a disk would have brought back after over 3 minutes is lost, and its program must be added again.
Seed 900000253 still fails: the simulator allows 60 s for healing, and two tests demand that damaged files are kept for longer than that. It passed in one try with 260 s. The limit was left as it is.
