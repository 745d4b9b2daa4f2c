# X20: a scanner guessed at private values without limit

**Found by** a model-written reading of the known issues.

**How it showed.** After a close, a scanner sent one fact with 2,000 signers. The 409 listed every line but the true one.

**Cause.** A retry must be acknowledged, so the reply showed whether the depot held a line. So did `late`, `too_late` and the refusal of expired lines, also for facts that were kept late.

**Fix.** `ScannerGuesses` keeps the different lines that missed, for each scanner's name and each value of the columns that are not private. After 64, all such lines get the reply of a new fact. The counts lie in the owner's index, and expire with the facts of their time.

**What we dropped.** A budget for each token would be spent by one honest backlog. Counts in memory could be pushed out by a flood of other lines. A refusal past the limit would lose the late facts of a stream whose only key is private.

**Test.** `ScannerGuessesTest`, with a mutant, and `AbuseIT#aScannersGuessesAtAPrivateValueAreBounded`. That had asked for a shorter list of late lines, and had stored no fact to guess at. It now asks that the true line looks like the others.

**Cost.** A read and a write for each late line of a scanner, in streams with a private column. A scanner that has sent 64 variants of one fact is told that the fact itself is late. Each member that becomes the owner allows 64 more.
