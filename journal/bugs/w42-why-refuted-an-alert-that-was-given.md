# W42: `why` refuted an alert that was given, and left out a scan that came too late

**Found by** independent, model-written tests of changes to programs.

| how it showed | cause | fix |
| --- | --- | --- |
| `refuted`, of a replaced version's alert that had expired. `no candidate`, of a true row from before the start, once a table was uploaded | A version that had ended was not probed, since its rows were taken to be in the log | It is probed if its time reaches below the start or the expired answers |
| `no candidate`, of a row from before a table that was older than the program | The first version had only the table of its start | `JudgingVersions` puts it under each earlier table too, divided by stamps |
| No `too_late`, once a new stream had the name of a program's relation | The streams came from the newest schema | They come from the program's |

**Test.** `WhyOfEarlierRowsTest`.

**Cost.** To rule a row out takes one more probe for each such version whose facts are kept.
