# N59: the office expired facts that were still stored, and held up real expiry

**Found by** independent, model-written tests of the office and of a month's use.

**How it showed.**

- One key changed twice in a reference's first load. A fleet that was a minute old then said that facts had expired, refused programs that read all facts, and suspended a state at the next table. None of them read a reference.
- While the office was off, a tally node that restarted was never whole, and no fact expired at any depot.

**Cause.** Purges and expiry shared one time in the catalog, and a row of a first load ends at the beginning of time, so it was due at once. And `DepotStatus.hasHeardEveryDepot` counted the office.

**Fix.** `Retention` has a second time, which only reads of references go by. A row from before a reference's first close raises neither: it goes with the first purge that has another reason. A twin waits for the office only if it has never had any of its log and runs a program that reads a purged time, since only then can the office refuse it.

| option for the first | why not |
| --- | --- |
| The office purges only once facts have expired | A fleet with references and no old fact would never erase a customer |
| Only spare the first load | A reference that is older than the first scan would still bar programs that do not read it |

**What is left.** A question or a `why` that reads a reference begins after the purge, for its facts too, as before. A twin on an old disk can count as whole while the office is off, and be refused when that returns. It then copies its peer, whose word the depots have needed all along.

**Cost.** A row that a first load replaced stays for about the retention, as any row that was replaced that day would.

**Tests.** Four in `PurgeTest`, from `aPurgeExpiresNoFact` on, with three mutants.
