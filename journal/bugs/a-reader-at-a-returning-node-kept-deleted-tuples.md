# A reader at a returning node kept deleted tuples

**Found by** an independent, model-written test on real processes. The PostgreSQL sink showed it too.

**How it showed.** A tally node was away while 20,000 tuples were deleted and those deletions expired. A reader there was told `expired`, forgot its tuples and read from the beginning, as the manual says. It ended with all 20,000, under a full progress.

**Cause.** A copy takes the lender's expiry with its first piece, and forgets the deleted tuples with its last. In between the log still gave their insertions, and a connection was told of each expiry only once.

**Fix.** A reader of a state that is told of an expiry beyond the log's progress is told again when the progress gets there, before it hears that progress.

We did not hold such readers until the copy ends, as `current` does. A page has no way to wait, and a copy can take minutes.

**Test.** `StateOutputTest.norDoesAReaderWhoBeginsAgainThereDuringTheCopy`, which has a mutant.

**Cost.** Such a reader reads the state twice.
