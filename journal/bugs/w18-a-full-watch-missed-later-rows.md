# W18: a full watch missed the later rows of some keys

**Found by** the review of 08e68a77.

**How it showed.** A program that held over two million rows, and joined them with an arranged stream, missed about one new key in 300.
Answers were lost, alerts were false, or the twins disagreed and the tally nodes halted.

**Cause.** `JoinedKeys` adds no key that an earlier watch has. But a row is heard of only if it passes the filter of the watch's group too,
and a false positive of the one filter is seldom one of the other.

**Fix.** `KeyWatch.has` asks both filters, so it now means that the watch will hear of the key. Neither filter forgets.
The other filters and caches of the engine, of the index of facts and of the answer log were read for the same fault, and each errs only towards more work.

**Test.** `JoinedKeysTest`, and its mutant. Two new squeezes make filters say yes, fingerprints collide and caches evict all the time,
so the simulator's few facts take the paths of millions.

**Cost.** One more test of a filter for a key that seems to be watched.

## Attempts to break it

The differential comparison ran once at the small limits, with 51,695 facts and 82 programs, and passed. Later, about 7,000 trials ran edited and unusual programs on arrangements whose watches, segments and batches had as little as one row, beside plain engines. None differed.
We read the watches, the shared refutations, the cache of lookups, the counters and the skipping of history again, and found nothing. Nothing ran at the real sizes.
