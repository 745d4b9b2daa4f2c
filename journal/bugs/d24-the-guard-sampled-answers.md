# The guard against a late answer only sampled

**Found by.** A model-written review of checks that had been weakened.

**How it showed.** No loss was seen in a fleet. In a test, answers below the progress that the log lacked were dropped as repeats.

**Cause.** Such an answer was checked by a Bloom filter, and after a restart only one in 64 was read.

**Fix.** Both shortcuts are gone. An answer is a repeat only if its identity is found, in memory or on the disk.

**Test.** `CoveredAnswersTest` demands all of 20,000, before and after a restart. Its two tests of the shortcuts are gone.

**Cost.** Each old repeat costs a read again. [The entry on the filter](a-lagging-twins-answers-swamped-every-node.md) has what it had gained with a lagging twin. That was not measured again.
