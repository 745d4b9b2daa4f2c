# W49: a replaced table went on raising alerts

**Found by** a model-written review of eae64049a.

**How it showed.** A table cancelled a pickup two days before it was due, and the pickup still got its alert. `lost.dl` ignored a holiday that was announced a day ahead. No reply warned.

**Cause.** A change divided the facts at a clock, and the old version decided those up to it by its own tables, however long that took. The checker of changes demanded cancellations only of rows with no fact.

**Fix.** [The old version stops at the change.](../a-change-stops-the-old-version.md)

**Tests.** `RowsOpenAtAChangeTest`, `StartAfterManyTablesTest.aRowThatOnlyAReplacedTableGivesDoesNotCome`, `VersionBoundariesTest.anOldVersionJoinsNoFactAfterItsEnd`, and the oracle's `ChangeJudge`. Each of the last two named tests took the place of one that demanded the old version's row.

**What is left.** Versions that overlap when a fleet is upgraded go on by their old tables until their next change.
