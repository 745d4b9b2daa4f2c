Replaced by [A bare time must lie in this century](a-bare-time-must-lie-in-this-century.md).

# A time in another unit is refused

The depot's clock no longer counts as evidence: see [W37](bugs/w37-files-were-misread-in-silence.md). [Fewer other times](bugs/w37-stray-dates-vouched-for-seconds.md) do, too.

**Problem.** An archive with Unix seconds was filed under January 1970, and `ingest --history` then handed the depot to the clock, which closed over the rows' true time. They could never be loaded again.
But a fleet under a manual clock really does use small times, and day 21 of such a clock is the same number as January 2027 in seconds. Second 46 is a spreadsheet's date.

| option | against it |
| --- | --- |
| Convert by magnitude | a guess, and a wrong one is final |
| Demand `--time-unit` for every number | breaks every script that sends milliseconds |
| Refuse all times before 1973 | breaks manual clocks, and `0` for "no deadline" |
| Refuse any number that is a date of 2000 to 2049 in another unit | refuses days 11 to 29 and seconds 37 to 54 of a manual clock. Our own promise check sends small files through those seconds |
| **The same, unless there is evidence of a small clock** | chosen |

The evidence is the file's other clocks, and the depot's own close, which `GET /v1/schema` now shows as `greatest_close`. A manual depot that has closed nothing gives none, so there only the dates of the last two years and the next month are doubted. `--history` always counts as real time. `--time-unit` ends all doubt, and nothing is ever converted without it.

**A wrong guess.** At first a tenth of all rows had to be plainly small. A test with 533 random times below 2^40 was refused, since one was a date in seconds and under a tenth were small at all. Small clocks are now weighed against the doubtful times alone. One zero from a scanner that lost its clock still does not vouch for a file of seconds.

**What remains.** Without `--history`, a manual depot that has been closed in 1970 takes seconds for milliseconds, and one that has never closed does so for seconds over two years old. Both are what a simulation would send. HTTP takes numbers as milliseconds; under a wall clock, seconds are late there.

## Tables

Tables were left unchecked at first, because a `time` column there may hold a length: 14 days are 1,209,600,000 ms, which is also 1 May 2008 in seconds, and 45 s is a spreadsheet's date. So a calendar that was exported in seconds lay in 1970, and every rule that read it gave final, wrong answers.

| option | against it |
| --- | --- |
| The streams' check, over the whole table | a column of lengths would vouch for the column of dates beside it, and a lone length of 14 days would be refused |
| An option such as `--time-unit` | a table comes by three ways (`up`, `static`, HTTP) and two clients, and its columns may differ |
| **The same check for each column, passing one whose numbers are all round lengths** | chosen. The file itself ends the doubt, with `ms` after a number |

One midnight in 125 is a whole number of hours when its seconds are read as milliseconds. So a table whose only date is such a day, as 1 July 2027 is, still passes. Any second date has it refused.
