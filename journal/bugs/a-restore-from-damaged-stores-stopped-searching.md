# A restore from damaged stores stopped searching once the site served

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** With `restore --from-damaged` at both members, the audit and `salvage` together gave 217,001 of 500,001 facts, although the replica had only one bad sector. Nothing said so.

**Cause.** The owner had less to search, finished first, and reconciled. The replica's search was driven by its partner's offers, which then stopped, and `Mending` deleted the consent.

**Fix.** A used consent stays on the disk until the search has ended, and the member searches on by itself, also after a restart. It passes over entries that its log has, by their digests, since the log may have grown past the hole. Until then its health warns.
Keeping the site stopped until both had searched would have cost its scanners that time, for facts that cannot go back into the log anyway.

**Test.** `MendingTest.theSearchBeyondAHoleGoesOnOnceTheSiteServes`. Its first form, with 12,000 entries, lost nothing without the fix, because the search won the race.

A spare's store was still not searched, [until every node got a search of its own](d26-a-spares-damaged-store-was-not-searched.md).
