# A busy tuple's expiry ended every tally node

**Found by** an independent, model-written test on real processes, with no fault.

**How it showed.** One tuple of a state had 600,000 changes. When they expired, both tally nodes hung for 55 s and ran out of their 256 MiB, and again after each start.

**Cause.** The sweep read all of a tuple's changes, a block of the log for each, and deleted them in one batch. `current`, a census, a new version's difference and a reader of an expired insertion held them all too.

**Fix.** The identities are in no order of date, so the sweep goes by the log. A change goes by itself once any settled deletion follows it, and the search for one ends at the first that it meets. The last such deletion goes with what is left before it, so the tuple never seems to hold again. The other readers keep only the latest 1,024 changes up to the date that they ask about.

| option | why not |
| --- | --- |
| Delete in the order of the index, in steps | It rewrites a block of the log for each change |
| Treat only tuples with over 1,024 changes apart | 500 tuples with 1,000 changes each would still fill one step |
| Remember each tuple's last deletion during a sweep | That memory grows with the log |

**Test.** `StateOutputTest.aBusyTupleExpiresAFewChangesAtATime…` counts the keys that one step deletes, and has a mutant.

**Cost.** An expired insertion now takes a short scan, unless its deletion is in the same step. Reading a busy tuple still passes over all its keys. A node that copies the expiry of such a tuple keeps its older changes, unseen, until its next sweep.
