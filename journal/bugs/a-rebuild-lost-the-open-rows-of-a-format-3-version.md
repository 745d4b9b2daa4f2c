# A rebuild lost the open rows of a version of format 3

**Found by** an independent, model-written test of upgrades and recovery.

**How it showed.** Under 1803a769 a table shortened a wait from 20 h to 12 h, and the 8 open alerts were delivered. After an upgrade, all tally disks were lost. The answers were rebuilt without those 8, and progress passed them.

**Cause.** Format 3 gave such rows through the next version's plan, and stored no division. `RunPlanner.planLostVersions` divided only the versions that the catalog does not store. So the old version seemed to end at the table's time.

**Fix.** A rebuild divides every version that has no division.

**Test.** `EmbeddedVersionsTest.soDoesTheLossOfAllItsAnswers`.

**Cost.** Those versions are then divided as today's are, so the rows around such a change can differ from those first given, where only one version derives them. If the old version cannot be planned, or its facts are gone, the rebuild is refused.
