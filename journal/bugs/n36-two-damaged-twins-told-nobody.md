# N36: two damaged twins stopped their lane, and told only the log

**Found by** an independent, model-written check of the known bugs, after a seed of the simulator.

**How it showed.** With a retention and one flipped bit at each twin, the lane stood still, and health had nothing to say.

**Cause.** A damaged checkpoint may be the last copy of a program's state, so `Berth` keeps it and waits for a copy. If both do, none comes.

**Fix, of the silence alone.** The node's warning now names the shard, and the programs to resume or remove. `TwinFilesTest#twinsThatAreBothDamagedSayWhatToDo` shows it.

**Open.** The lane still waits for the operator (`andAProgramThatNeedsNoExpiredFactRunsMeanwhile`). Erasing the checkpoint after a time would lose state that a mended disk brings back, so it must be set aside instead.
