# W37 and W38: guesses became plain rules

**Found by** independent, model-written attempts to break the earlier fixes, each of which had narrowed a guess and kept it.

| how it showed | the guess | the rule |
| --- | --- | --- |
| Under a manual clock, one time of 4294967295 let a file of seconds pass as milliseconds | other clocks of the file, or of the Kafka topic, vouched for it | None. This is open: see below |
| A proxy's `Bad Gateway` became the only row of a table | a body with no header was in Soufflé's form | It is so only if its first line has a tab between two values, or the table has one column |
| A sum that named a status gave one fee for each status | a variable with no other use was a key | None. This is open: see below |

**Three rules were built and taken back.** One let no atom of a `sum` leave a column out. It refused the form that the manual recommends, which names only the parcel, and so every edit of such a program. Schemas declare no keys, so the compiler cannot tell a parcel from a status.
The second refused a plain list of one column, which is also documented. There, any line is a row.
The third (5f8f42ed2) refused every time that is a date in another unit, under any clock. Two of our own integration tests then failed: a Kafka source stopped in the middle of a simulation from 1970, and so did a pipe of small times.

**What we left alone.** A table's round lengths still excuse each other, and the files that found a fleet may have one column and no header, since a fleet must start again with them.
Demanding a header of every table would break each script that sends tabs. Letting `_` count would change the answers of deployed programs.

**Tests.** `TablesTest#plainWordsAreNoRowUnlessTheUserSaysSo` failed before. The seconds were [mended later](w37-short-dates-and-seconds-of-other-years.md).
