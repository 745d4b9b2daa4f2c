# One report barred every table, and a resume got 412

**Found by** two independent, model-written tests: a month in the operations room, and a record of clients' requests.

**How it showed.** Once a fact had expired:

1. A program that read a table, and a reference over all history, made each new table get 409. The reply named no program.
2. A resume with `quotas` of a reader of `due` got 412, "changed nothing", although it had made a version. The quotas stayed as they were.

**Causes.** The table suspends such a reader by giving it a run that reads no fact. That run still said that it read the reference from its beginning, so the catalog refused it. The resume made a new version, which changed the program's tag, and its own second change then failed the caller's `If-Match`.

**Fixes.** A stranded run reads no reference. The new version has the new quotas, so there is no second change.

**Tests.** `OrdinaryWorkAfterExpiryTest.aReaderOfAllHistoryAndOfAReferenceBarsNoTable` and `WaitsOnExpiredFactsTest.whichComeWithTheNewVersion`. Both fail without the fixes.

**Not reached.** A count of a state's tuples still reads all history. A wait whose deadline comes from a reference, or that joins one, still bars changes while an expired fact may name a later deadline.
