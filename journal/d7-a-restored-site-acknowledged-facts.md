# D7: A restored site acknowledged facts that broke its closes

**How it showed.** After `tallymark restore` of an old backup, scans before a confirmed close got 200 until a twin contradicted the log. They were lost when the newer disk came back.

**Cause.** A restored store looked like that of a depot which had been switched off, and such a depot must serve while it is cut off.

**Fix.** `restore` marks the store. If the stronger copy of a pair has that mark, the owner runs a `RestoreCheck` before the two commit anything: the catalog must answer, and every twin of every
lane in use must open a flow without naming a point that the log lacks. An owner that copies a marked log takes the mark too. A partner that was not restored, and has as much, vouches for it.

**Test.** `RestoredSiteTest`, and `BackupIT` on real processes.

**Cost.** A restored site takes nothing while it is cut off, or while a twin is down and not yet replaced. There is one more key in the store, and an optional flag in the pair's `State`.

**What no check can show.** Facts that no tally node had heard of before both disks were lost. And disks that are both put back behind the product's back, with no `restore`, have no mark.
To its nodes such a site is one that restarted while its line was down, which must serve. `RestoredSiteTest` has that case as a known bug.

**Attempts to break it.** A whole backup was restored beside three lanes and two shards: of an open depot, of one that had closed ahead or for ever, and with a twin lost. Each served (`RestoredSiteTest`).
