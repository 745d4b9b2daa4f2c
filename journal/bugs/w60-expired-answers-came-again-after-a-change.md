# W60: expired answers came again after a change

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** Answers were kept for 2 days, and a program gave each scan's next one within 7 days, by a `min`. After a new table, 600 of 1,000 answers came a second time on one connection. A pickup whose answer had expired got another final value.

**Cause.** A log erased an expired answer once the *running* plan could not derive it again. For a `min` that is the time that it found. A catch-up goes back by the whole bound, and its rows are stamped with the time of the change, so nothing took them for expired.

**Fix.** An expired answer stays in its log, unseen, until its stamp is two look-backs behind the progress (`ChangeReach`), or until the facts of its time have expired. Repeats, keys and copies to an emptied node then work as for any answer.

| other option | why not |
| --- | --- |
| Drop a row that catches up if its true stamp has expired | It loses an alert that a shorter window owes. And a key's second value may have a later stamp |
| Keep only a digest of the row | A later version's key is some of the columns, and is not known yet. It would also be one more thing to copy and to expire |

The bound by the facts is what keeps a purge honest: with one retention for both, as by default, an erased customer's answers leave the disk when its facts do. For a reader of references the purge counts in their place. The changes of a state are erased as before, since no catch-up reaches them.

**Test.** `ExpiredAnswersAcrossChangesTest` had both rows again without the fix, through a restart and an emptied disk. It also shows that the row leaves the disk by either bound. There are two mutants.

**Cost.** If answers are kept for less than two look-backs and for less than facts, they take room for longer. A program that reads all history keeps them as long as the facts. Each node analyzes a version once, on a worker, when it first has answers to erase.
