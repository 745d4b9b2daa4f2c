# X20: a scanner guessed at private values without limit

**Found by** a model-written reading of the known issues.

**How it showed.** After a close, a scanner sent one fact with 2,000 signers. The 409 listed every line but the true one.

**Cause.** A retry must be acknowledged, so the reply showed whether the depot held a line. So did `late`, `too_late` and the refusal of expired lines, also for facts that were kept late.

**Fix.** `ScannerGuesses` keeps the different lines that missed, for each scanner's name and each value of the columns that are not private. After 64, all such lines get the reply of a new fact. The counts lie in the owner's index, and expire with the facts of their time.

**What we dropped.** A budget for each token would be spent by one honest backlog. Counts in memory could be pushed out by a flood of other lines. A refusal past the limit would lose the late facts of a stream whose only key is private.

**Test.** `ScannerGuessesTest`, with a mutant, and `AbuseIT#aScannersGuessesAtAPrivateValueAreBounded`. That had asked for a shorter list of late lines, and had stored no fact to guess at. It now asks that the true line looks like the others.

**Cost.** A read and a write for each late line of a scanner, in streams with a private column. A scanner that has sent 64 variants of one fact is told that the fact itself is late. Each member that becomes the owner allows 64 more.

## A backlog used up the guesses

Replaced by [keys for retries](d32-an-honest-retry-passed-for-a-guess.md), which also mend what is said here to have no fix.

An independent, model-written test of that fix sent 100 late facts that differed only in a private column. The retry of an earlier, punctual one then got 409.

**Fix.** The bound is on the guesses that are answered, and those need not be the first. Once half are gone, a request with `late=keep` that could use up the rest is answered only up to its next miss. So it takes 33 such requests to spoil a retry.

**A hole that this showed.** A line that was kept late did not count as a miss. So a scanner could store any number of guesses with `late=keep`, and have them all answered under a second name, or after a failover. Only a fact that came on time is now free.

**Tests.** `ScannerGuessesTest`: `manyLateFactsThatDifferOnlyInPrivateSpoilNoRetry` and the two after it failed before. `noSizeOfRequestTestsMoreThan64Values` counts the secrets that a guesser can tell apart.

**What has no fix.** A scanner that sends 64 late variants one by one, and then repeats a fact, sends the same bytes as a thief with its token whose 65th guess is right. The same holds for a long request that is refused as late. And to tell the retry of 100 late variants that each was in time would answer 100 guesses.
Remembering who sent each fact does not help, since a depot's scanners may share one token. `norDoSixtyFourSingleOnes` is the expected failure.
