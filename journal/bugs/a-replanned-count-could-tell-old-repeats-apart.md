# A count that was planned again could tell old repeats apart

**Found by** reading. We did not reproduce it on a stored fleet.

**Cause.** The shards tell whole facts apart by [their places in the log](../a-facts-identity-is-its-place-in-the-log.md). Two facts that differ only in an added column are one to a program of the older schema, so the log marks the second. Formats up to 5 did not.
An old program that was resumed after the upgrade got a plan with places, and would have counted both.

| option | why not |
| --- | --- |
| Mark the old entries | Their digests are the log's identity |
| Keep the marks beside the log | Each member, copy and expiry would have to agree on them, for a case that only upgrades have |
| **Give such a run no places** | Chosen |

**Fix.** `RunLayouts` allows places under the newest schema, and under an older one only if the program had them under it before. A build that planned so has marked every later column. Any other run counts at the depots, as it did before the upgrade.

**Test.** `PlannedAgainTest`, with a mutant.
