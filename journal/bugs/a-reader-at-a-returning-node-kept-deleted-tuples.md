# A reader at a returning node kept deleted tuples

**Found by** an independent, model-written test on real processes. The PostgreSQL sink showed it too.

**How it showed.** A tally node was away while 20,000 tuples were deleted and those deletions expired. A reader there was told `expired`, forgot its tuples and read from the beginning, as the manual says. It ended with all 20,000, under a full progress.

**Cause.** A copy takes the lender's expiry with its first piece, and forgets the deleted tuples with its last. In between the log still gave their insertions, and a connection was told of each expiry only once.

**Fix.** While a state's log knows of an expiry beyond its own progress, its subscribers wait and its pages get 503, as `current` did already.

**A wrong first fix** told the reader of the same expiry again when the copy ended. That cured a reader who follows the manual. But the PostgreSQL sink takes a time that it has stored for no news.

**Test.** `StateOutputTest.norDoesAReaderWhoBeginsAgainThereDuringTheCopy`, which has a mutant.

**Cost.** That node gives no rows of the program until the copy of its log has ended.
