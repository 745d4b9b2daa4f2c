# W52: days, short dates and seconds were taken for milliseconds

**How it showed.** Debezium writes a `DATE` as days since 1970. `due: 20829` was stored as 21 s past 1970, and a parcel that came early was overdue. `260104093000` became a time in 1978. `ask(through=time.time())` gave no answers and no warning.

**Cause.** The check refused only the readings that it listed. Facts over HTTP and all parameters but `where` were not checked at all.

**Fix.** [One rule](../a-bare-time-must-lie-in-this-century.md) for files, records and calls.

**Tests.** `TimeRuleTest`, `IngestTest` and `TimesIT`, which goes through every call that takes a time, on a wall clock.

**Tests that changed.** Those that held that a file's other rows vouch for a small clock now hold that nothing does, with the same numbers. `WhereTimesIT` held that `where` refuses seconds under a manual clock that has left 1970. It now holds that they are milliseconds there, and `TimesIT` has the refusal.
The command's tests run with `TALLYMARK_TIME_UNIT=ms`, since most of their files have times of 1970.
