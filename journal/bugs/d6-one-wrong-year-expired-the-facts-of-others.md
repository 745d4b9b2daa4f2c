# D6: one scanner's wrong year expired the facts of another depot

**Found by** the review of 08e68a77.

**How it showed.** Under a manual clock, one scan and one close that were 70 years ahead deleted the facts of a depot that had left, and no program that looks back could be added again.

**Cause.** The catalog raised `expired_through` on any one depot's word.

**Fix.** Under a manual clock each depot reports its closes to the catalog, once in each step of expiry. The floor rises only as far as more than half of the open depots have closed, which the depots and the catalog both check. Depots that say that they have neither closes nor facts have no say, and one that is left alone is held to the time of day. In a fleet on the wall clock, no close ahead of it makes a fact older, at a manual depot either.

**Test.** `WrongTimeTest`.

**Cost.** Under a manual clock nothing expires while half of the open depots have stopped closing, and each step of expiry takes one change of the catalog for each depot. The catalog has a new change, `ReportCloses`, and a new field for each site.

**Attempts to break it.** During a rolling upgrade, a new leader would have put `ReportCloses`, or an `Admit` with ended streams, into a log that an older voter cannot read. Both now wait until every voter is upgraded (`OlderVotersTest`), and so does expiry under a manual clock.

A depot that had facts but had not closed yet had no say either, so another's wrong close could raise the floor over them. It now reports that it has facts (`norWhileTheOthersHaveFactsButHaveNotClosedYet`).
What is left is a fleet in which only one depot has anything, and there nobody can tell that its time is wrong.

The round of reports also put each step of expiry off by a tick or two, so that the reproduction of N7 could miss its five seconds. A depot now goes on as soon as the catalog allows (`theAgreementOfTheDepotsTakesNoFurtherTicks`).

That was not enough on a loaded machine. A depot still waited for a tick before it reported a close, and for another before it read the twins' answers. And its first question to the twins was mostly dropped, since its feed had not yet followed the very change that let the facts expire.
All three waits are gone (`norDoesAnyOtherPartOfAStepOfExpiry`). What must be true before a fact expires has not changed.

A second reader followed each of the quicker paths. All end in the same checks, made on the current catalog, before an entry is appended.
A campaign with a retention of 30 s then lost no fact or answer through 17 faults: hung, full, empty, old and damaged disks, with power cuts.
