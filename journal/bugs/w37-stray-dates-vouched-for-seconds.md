Replaced by [A bare time must lie in this century](../a-bare-time-must-lie-in-this-century.md).

# W37 again: stray dates vouched for seconds

**Found by** an independent, model-written attempt to break [the first fix](w37-files-were-misread-in-silence.md).

**How it showed.** One row with `99991231`, `9999999999` or `2958465` let a table's dates pass as milliseconds, which raised a false alert. One handheld that had begun again at midnight of 2000 in CET let `ingest --history` file an archive under 1970, and 45 alerts never came.

**Cause.** Any small number that was no date of 2000 to 2049 counted as evidence of milliseconds. But it may be an earlier or later date in the other unit.

**Fix.** The evidence is dropped wherever it is not needed. Under a wall clock, and with `--history`, no clock vouches. In a table, only a round length is excused, and only by another.
Dates now begin in August 1999, which covers reset clocks under a manual clock too.

A list of each unit's "never" was weighed and left out: 1900, 2099 and a birthday would have been next.

**What remains.** Under a manual clock, plain `ingest` takes seconds for milliseconds if a tenth of the clocks are outside those years, and one is not much earlier. That was [narrowed later](w37-short-dates-and-seconds-of-other-years.md).

**Tests.** `TableTimeCheckTest`, `TimeUnitCheckTest` and `IngestTest.noStrayClockVouchesForSecondsInRealTime`. One case of the first demanded the old guess. The test of damaged gzip files loads random times, and now names their unit.

**Cost.** A simulation's table needs `ms` after a time in days 11 to 29 that is not a whole hour. Its history needs `--time-unit ms` if it passes through those days.
