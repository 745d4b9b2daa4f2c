# A depot's holiday puts off changes of reports on ticks

**Found by** an independent, model-written test. It is open, and no fix was built.

**How it shows.** A depot closes four days ahead. A report with a row for each depot and tick then gets 409 for an edit, and so does a table that it reads, unless the call names a time after the holiday.

**Cause.** The close makes that depot's rows for those days final, and they are delivered with their future stamps. A version begins only at a time that no answer has passed.

**Why it stays.** Each way out gives up a promise.

| way out | what it breaks |
| --- | --- |
| Begin the version now | Final rows after its beginning are the replaced rules', and the new ones may give the same days other totals |
| Hold ticks back until the time of day | An answer would wait for more than its need, and a manual clock has no time of day |
| Divide each depot at its own time | A row may need several depots, and a version, a table and a question each have one beginning |

The refusal loses nothing, and names the earliest time. It now names a holiday as a possible cause.

**Test.** `ChangesBesideOtherDepotsTest.aHolidayBarsNoEditOfAReportOnTicks` is marked as a known bug.
