# W37: files were misread in silence

**Found by** independent, model-written tests of files and of everyday use, and a reading of the known issues.

**Cause.** In each case the reader was in doubt, and let the doubt pass. It now refuses, and names a way to end the doubt.

| how it showed | fix | way out |
| --- | --- | --- |
| A spreadsheet saved two barcodes as `9.40011E+21`. They became one parcel, and the lost one had no alert | `ValueParser` refuses the spellings that a barcode gets as a number, in cells of facts and tables | JSON |
| The header `Depot code,Region` became a row, and that "depot" had an alert each hour | A first line of symbols that does not name the columns is refused | a header, or `--no-header` |
| `d000,<tab>north` gave the depot `d000,` | A second delimiter, a JSON array, a ruler and a count of rows are refused | a header |
| Unix seconds passed for milliseconds under a manual clock, or if a table's only date was a round number | The depot's clock and today's date are no evidence any more, and `Calendar` is deleted. Only the file's own times can vouch | `--time-unit ms`, or `ms` after the number |
| A failed export of no bytes emptied a table | An empty body gets 400, from `curl` too. `static` prints the number of rows | a header alone |

**Why Soufflé's form needs no option.** Rows with tabs and no header are what `.facts` files and every script that calls `PUT /v1/statics` hold. There the format says what the first line is. It is still refused if a word of it names a column.
Evidence from the table in force was weighed and left out: a daily job would pass until the day on which its first row was new.

**A hole that no script had shown.** One row with the time 5 vouched for ten rows of seconds. The small clocks must now also reach a third of the greatest doubtful time.

**A wrong guess.** At first a round time needed a neighbour that was a date in no unit. That refused a column of 14 days and 45 s, which an old test caught. They are dates in two different units, which no column of dates is.

**What remains.** Kafka and the round times of tables were [mended later](w37-the-kafka-source-took-seconds-for-milliseconds.md). HTTP takes a number as milliseconds. No reader can see that leading zeros were dropped. Zeros after the 15th digit are not refused, since one true barcode of 20 digits in 100,000 has them.

**Tests.** `FactsTest.aBarcodeThatWasTakenForANumber…`, `TablesTest.theUserSaysWhatTheFirstLineIs…` and `anotherFormatsPunctuation…`, `TimeUnitCheckTest`, `TableTimeCheckTest`, and `ReplaceIT`. Five cases that demanded the old guesses were changed.

**Cost.** A simulation whose file lies wholly within days 11 to 29, or seconds 37 to 54, must give `--time-unit ms`.
