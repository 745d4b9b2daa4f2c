# One reader barred a table for everybody

**Found by** a model-written review of the project's own records.

**How it showed.** Once a fact had expired, a table got 422 because of one program with an unbounded join, or with a window that comes from a table. The latter could not be resumed either. And the 64th daily table was refused if a parcel a day was due far ahead, though it had been delivered.

**Causes.** A table needed a new run of every reader. The look-back knew nothing of a table's values. An old version ran until its last candidate's deadline, refuted or not.

**Fix.**

- Where facts are missing, a run is planned with the ranges of its tables' numbers, which are stored with it.
- A reader that still needs missing facts gets a stranded run, which every twin suspends. Later tables pass it by. We did not let it keep its old table, since its answers would then be wrong with nothing to show it.
- The question about a version's last wait is asked again after 4, 8, 16 and 32 further versions, and then leaves out the candidates that plain facts have refuted.
- For all else, `handover=false` on the table gives up the open rows of just the readers that fail.

**What stays.** That question needs the version's facts, so it fails once they have expired. A program that cannot be planned with a version's guards still gets a table refused, until the admin gives `handover=false`. A first deploy does not use the tables' ranges.

**Tests.** `LimitsThatStayTest.aReaderOfAllHistoryDoesNotKeepATableFromChanging`, `EndlessRunsTest.aCandidateThatIsRefutedKeepsNoVersion`, and `DivisionTest.theRangeOfATableBoundsTheLookBack`.
