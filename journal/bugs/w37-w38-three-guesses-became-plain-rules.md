# W37 and W38: three guesses became plain rules

**Found by** independent, model-written attempts to break the earlier fixes, each of which had narrowed a guess and kept it.

| how it showed | the guess | the rule |
| --- | --- | --- |
| Under a manual clock, one time of 4294967295 let a file of seconds pass as milliseconds | other clocks of the file, or of the Kafka topic, vouched for it | A fact's time that is a date in another unit takes `--time-unit`, under any clock |
| A proxy's `Bad Gateway` became the only row of a table | a body with no header was in Soufflé's form | It is so only if its first line has a tab between two values |
| A sum that named a status gave one fee for each status | a variable with no other use was a key | An atom of a new `sum` or `mean` over several leaves no column out, unless it is a table that is looked up |

`RecordTimeCheck` is deleted, and `TimeUnitCheck` has no state.

**What we left alone.** A table's round lengths still excuse each other, and the files that found a fleet may have one column and no header, since a fleet must start again with them.
Demanding a header of every table would break each script that sends tabs. Letting `_` count would change the answers of deployed programs.

**Tests.** `IngestTest#norUnderAManualClock`, `TablesTest#plainWordsAreNoRowUnlessTheUserSaysSo`, and three cases of `ShortSumsTest`. All failed before.

**Cost.** A simulation that begins in 1970 gives `--time-unit ms` to `ingest` and to the Kafka source. A table of one column of symbols needs a header or `header=absent`. A sum that named only the parcel must name the other columns when its text next changes.
