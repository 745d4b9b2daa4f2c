# D26: a spare's damaged store was not searched

**Found by** a model-written review of [the earlier fix](d26-intact-facts-could-not-be-had-back.md).

**How it showed.** A spare's damaged store lent its entries up to a hole. Those beyond were intact, but no command gave them back.

**Cause.** The search was a step of mending, which only a member with the operator's consent does. That hid three more cases:

- A partner that had been given no consent did not search either.
- If only the spare had a damaged store, `restore --from-damaged` was refused at the members and did nothing at the spare.
- A site that was written off already does no mending, so nothing was searched.

**Fix.** The search is now a durable job of any node (`StrandedSearch`). A member that finds a hole which nobody can fill tells every node where it is, and ends the log only once each has recorded that. A spare passes its consent to the member that asks it for entries.
A node with consent and nothing to mend, because it has caught up or its site is written off, searches by itself. That also uses the consent up, so it cannot apply to a later loss.
The schema is stored with the facts that are found, since the log may end before the news of their columns. And a node that cannot serve, as after most such restores, now says in its 503 that it is still searching.

We did not send the facts to the member. That would save the operator two backups, but needs a transfer that survives restarts and changes of the pair.

**Cost.** Three messages within a site, and one key in a store. Not measured.

**Tests.** `MendingTest`: `consentAtAnyNodeHasEveryNodeSearch` and the three after it. All 12 cases failed first.

## A wide hole ended the search

An independent, model-written test of the operator's tools gave the lead. Where the log's head was unreadable too, 512 missing entries in a row passed for its end. So did an expired start, if the base was lost. The search now asks the files for their next key (`DamagedStore.nextKey`).

It also took only entries with a checksum, and a table file without its footer has none. Such an entry now counts if its digest follows from that of the one before. So only the first after a hole is still lost.

**Tests.** `MendingTest.aWideHoleThatHidesTheLogsEndDoesNotEndTheSearch`, and `DamagedDirectoryTest.theNextKeyIsFoundBeyondBadBlocksAndInTheLog`.

## A lead that was no bug

An independent, model-written reading suspected that `Member.warmed` uses a spare's consent up before a member asks for it. But only an owner that serves warms a spare, and then no member has anything to mend.
The spare then searches by itself, and a later loss takes a new consent. `MendingTest.consentThatCameTooEarlyCanBeGivenAgain` and the two tests after it passed with no change to the product.
