# K10: The upgrade from version 1 guessed how far answers had come

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** By reading. A program whose first facts had expired went on from a little before its twins' checkpoints, and announced that time as `progress`. Answers that were further behind were missed in silence.

**Cause.** Version 1 stored no progress, and a checkpoint's place in the logs says nothing certain about what has been derived or delivered.

**Fix.** Nothing is guessed. Every such program counts as losing its state, so the nodes refuse the upgrade and name it. If the operator accepts that, it keeps its answers, is suspended, and says why.

**Test.** `UnreadableCheckpointsTest.noProgressIsGuessedFromACheckpointThatMayBeAheadOfTheAnswers`, which takes the place of the test that expected the guess.

**Cost.** Programs with a short look-back, which used to go on, must now be added again with a `start`. No release has written version 1.

**Why the refusal is not narrower.** A short look-back says which facts a given progress needs, but version 1 stored no progress. Starting from the oldest stored facts could skip answers that had not been derived when the node stopped, and nothing on its disk says whether there were any.
