Replaced by [A bare time must lie in this century](../a-bare-time-must-lie-in-this-century.md).

# W37 again: short dates, seconds of other years, and `where`

**Found by** an independent, model-written attempt to break the earlier fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| With `--time-unit s`, `1970-01-01T12:00:00Z` was refused as a spreadsheet's date. With no option, so was 21 January 1970 as seconds | The check saw the value, and not how it was written | A row says which times were spelled out, and those are never doubted |
| `260104`, `04012026` and `2026` were stored as milliseconds | No check knew those forms | `DateDigits` reads them, for files, tables and Kafka |
| Under a manual clock, one time of 4294967295, or some of 1998, let a file of seconds pass | Times just outside the doubted years counted as evidence, although they may be seconds too | The file needs a clock in the first two days of 1970, and one that leads up to the doubted times from below |
| `where=at>1799055000` matched every answer | Nothing checked it | It gets 400 on a wall clock, or once the program is past 1973. `ms` after the number ends the doubt |

**Why there is still no plain rule.** Demanding a unit for every small number breaks each simulation, and refusing every doubtful one [was taken back](w37-w38-guesses-became-plain-rules.md). Short dates count only from 2011, since `2000` and `120100` are what simulations send.

**What remains.** Seconds pass under a manual clock if the file has times both from before 1976 and from the 1990s, and a tenth of its clocks are outside 1999 to 2049. Nothing doubts seconds that all lie outside those years, or `260104093000`, which is also a time in 1978.

**Tests.** `IngestTest.norUnderAManualClock` and the four after it, `TimeUnitCheckTest` and `WhereTimesIT`.

**Cost.** A simulation's file that begins after day 2 and has odd times in days 11 to 29 needs `--time-unit ms`. So does a stream in real time whose `time` column holds lengths such as 2,026 ms, as it already did for 46,000 ms.
