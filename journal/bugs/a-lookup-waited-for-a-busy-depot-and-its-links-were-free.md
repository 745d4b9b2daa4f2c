# A lookup waited for a busy depot, and its links were not charged

**Found by** reading.

**The wait.** A lookup gave no row until every depot had served it. One that was building its index, or whose thread was starved, held back rows that did not need it.

| option | why not |
| --- | --- |
| Deploy the question after some seconds | While a hub indexes, hundreds of lookups a second would each have every depot read its log |
| **Take the busy depot for silent, give what is final without it, and go on asking** | Chosen |

Its closes are left out with its tuples, so each row's need is checked as always. The lookup remembers what it gave, so no row comes twice, also if it is deployed later. It begins that at the fourth try, since most depots are busy for one round.

**The ledger.** A depot that follows a parcel into its bag sends the bag's token to the asking node, and did not count it. The ledger now charges whatever an outcome carries, by one exhaustive switch in `LookupOutcome`. So a new kind of outcome cannot be forgotten.

**Tests.** Two in `LookupsTest`, each with a mutant. The second compares the ledger with the wire.
