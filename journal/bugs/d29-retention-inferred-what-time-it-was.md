# D27, D29: retention inferred what time it was

**Found by** an independent, model-written attempt to break the fixes of [D27](d27-a-lone-depots-wrong-close-expired-facts.md) and [D29](d29-a-holiday-expired-fresh-answers.md).

**How it showed.** Under a manual clock a holiday still deleted fresh facts or answers: if only some streams were closed ahead, if a fact was dated after the reopening, or if the tally nodes were down at the close. So did one wrong close in a fleet of one depot.

**Cause.** Every close counted as time that had passed, unless something showed that it was ahead. Three places each looked for such a sign, and each deleted data when its sign was missing.

**Fix.** The burden of proof is turned round. `RetentionTime` is the one rule, for depots, the catalog and answers. A close counts past the time of day only if the depot reports that a caller moved every stream that far without `ahead`. A report that is lost, or a store of formats 8 that has none, only puts an expiry off.
A depot that decides alone never counts past the time of day, so nothing of it expires that is truly younger than the retention. Deleted: `SiteStatus.timeAt`, `isBeginningARest`, and the say of `hasGoneOn` in what is old.

**What failed.**

| try | why not |
| --- | --- |
| Hold every close to the time of day (reasoned) | Played traffic that is dated in the future would never expire |
| Let the only depot's closes count only up to its last fact (built) | About 65 tests failed. Loading a history, and closing some days past it, is ordinary use |
| Believe a lone close that is near the time of day (built) | D27's own script broke again: it closes last year's history through today |
| Mark the close in the log (reasoned) | Tally nodes would still need a report, and with that the mark only hastens expiry after a failover |

An independent, model-written test found that one stream which was no longer closed then kept the answers of every program. With several depots, progress now counts up to the time of day with no report (`RetentionTime.ofAnswers`).

**What is left.** Where the only depot holds an old history, a wrong close that is at most 180 days past its last fact looks like a quiet spell, and ages that history. If most depots are given the same wrong close, it looks like played traffic.

**Cost.** The only depot now reports its closes too, and all do where only answers expire: one change of the catalog for each depot in each sixteenth of the shorter retention. After a failover, future traffic ages again from the next close.

**Tests.** `PartialHolidayRetentionTest`, and `WrongTimeTest.norInAFleetOfOneDepot`.
