# A restart took away what a program had earned

**Found by** an independent, model-written test of rolling restarts on real processes.

**How it showed.** 200,000 rows waited, and one close turned each into 24. That spilled to the disk and went on. But if the tally nodes had been restarted in between, one at a time, every twin suspended the program.

**Cause.** Each input row earns 2 KiB of state, and only state that is earned may spill. A restored program had earned just four times its saved size. A checkpoint kept its debts, but not its savings.
The same held for the work and output that a burst had earned, if the program was saved in the midst of it.

**Fix.** A checkpoint has each program's whole `Balance`, in place of its arrears, so a restart or a copy changes nothing in either direction. From an older checkpoint, each waiting row counts as one input.

**Tests.** `SavedRunawayTest.norDoesItTakeAwayWhatASoundProgramHasEarned`, whose mutant is the old rule, and `MemoryPoolTest.andOneThatWasSavedInABurstKeepsWhatThatEarned`.

**Cost.** Some 20 bytes for each stage in a checkpoint.

**Not changed.** A depot's part of a program still starts from its saved size. It never spills, and the limit that this feeds lies 512 MiB higher.
