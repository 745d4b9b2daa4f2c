# N5: the answers of one close filled both twins

**Found by** the review of 08e68a77.

**How it showed.** A rule that a depot decides by itself had 2.5 million answers at one close. Both twins ran out of heap, again after each restart.

**Cause.** A depot sends all that follows from a close before its seal. The `Notary` held those answers in a list that nothing counted, and saved them in one array.

**Fix.** Held answers count as their program's state. Each MiB of them is packed into its pages (`PackedAnswers`), which can go to disk, and they leave a bundle at a time, no faster than they are disclosed.
A checkpoint streams them in a last section. If there is no room anywhere the program is suspended, and stays so after a restart, since its packed answers went with it.

**Test.** `LargeCloseTest` and its mutants. Two squeezes pack nearly every held answer.

**Cost.** A checkpoint that is taken meanwhile writes them all in one step, and has a section that an older build would pass over.

## Attempts to break it

`PackedTokensTest` has 12,000 held answers with tokens. It restarts one twin while the other loses its disk, crashes both again and again during disclosure, and suspends the program by a cap and resumes it.
Forty blinded seeds ran once with every held answer packed, pages moving to the disk, seals lost, and a checkpoint every 100 ms. No answer was lost.

## It came back on busy cores

At a load of 70 on 32 cores, the first reproduction ended a twin again in two of three runs. It held once at ef2f88da, whose code for this was the same.

**Cause.** The answers piled up one step earlier, in the engine's inbox: 1.6 million of them. A program that is slow to rest is held, and no longer counted against the depots' credit. But holding only stops a depot from reading its log, and it goes on sending what it has derived. Tuples that came during a checkpoint's pause were not counted either. Only the quota was left, and that takes such a tuple for a third of its size.
We first suspected the pause alone. A trace of the queue showed both.

**Fix.** `DepotIntake` also counts what waits on the heap for any program, held or paused, and gives no credit while that fills the room for waiting input.

**Test.** `OverloadTest.whatADepotHasDerivedForAHeldProgramWaitsAtTheDepot`, which also runs without the limit and must then fail. Two earlier drafts looked for a suspension, and passed without the fix. The reproduction then held in three of three runs, at a load of about 65.

**Cost.** While a held program has that much waiting, the others of its lane wait with it.
