# X18: rows, or their times, outstayed `offsite`

**Found by** an independent, model-written test of what leaves a depot.

**How it showed.** An unbounded join on `format_time(t, "%F %T")` was accepted, and kept each fact's time for ever. And a stream's first rows outlasted their window by over 20% of the limit.

**Cause.** `FactColumns` took every calendar function for a rounding to a minute, and lost track of a time in a `min`, a `max` or a `range`.
`Arrangements.staysWhole` spared the first quarter of a window before it looked for a limit.

**Fix.** Seconds, extremes and ranges tell facts apart. The limit is tested first.

**Test.** `OffsiteStayTest`, and `OffsiteRowsTest#theFirstRowsOfAProgramThatReadsAllHistoryAreNotSpared`.

**Cost.** Such programs are now refused, and must round the time or bound the join.
