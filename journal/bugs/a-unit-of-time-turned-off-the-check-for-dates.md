Replaced by [A bare time must lie in this century](../a-bare-time-must-lie-in-this-century.md).

# A unit of time turned off the check for dates

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** `at` was in seconds, and `due` was `20270112` or a spreadsheet's `46399`. `ingest` asked for `--time-unit s`, and then stored `due` in 1970. The Kafka source shares the code.

**Cause.** With a unit, a number was only compared with the other units, and not with the two ways to write a date as a number.

**Fix.** Seconds go through the same `TimeUnitCheck` as times with no unit, with those two readings. Refusing each such number by itself would have refused a manual clock that counts seconds from 0, between its 10th and 16th hour.
Microseconds and nanoseconds lose their last digits on the way into a row, so a date among them is refused as it is read. `--time-unit ms` still says that the numbers are right.

**Tests.** `IngestTest.aDateIsNotTakenForSeconds` and `FactsTest.aDateIsNoCountOfASmallUnit`.
