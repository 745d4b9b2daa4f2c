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
