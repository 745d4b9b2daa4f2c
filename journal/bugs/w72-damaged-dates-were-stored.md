# W72: damaged dates were stored, and the zone MST gave no rows

**Found by** a model-written reading of the project's own records, and an independent, model-written test of references and their feeds.

**How it showed.** `ingest` took `Fri, 05 Jan 2027`, which was a Tuesday, the year 0027, and `1.79906E+12` as a JSON number, though it refused that in CSV. A table's zone `MST` had no value, so its rows were left out.

**Cause.** The weekday was matched and dropped, written years had no range, and the test for rounding lay in the CSV reader alone. Java leaves four names of the time zone database out of its own list.

**Fix.** The first three are refused in `TimeRule`, which files, HTTP and Kafka share. `PinnedZone` knows the four names.

| option | why not |
| --- | --- |
| Hold written years to 2000 to 2099, as numbers are | A date of birth is valid, and so are the tutorial's times of 1970. No valid date is before 1753, but for the empty ones of .NET, Go and Windows, which pass as "none" |
| Refuse every exponent with a plus sign in JSON, as in CSV | Some programs write `1.79905501e+12`, with every digit. Spreadsheets and `%g` leave six, so only that many are refused. By calculation, an exact writer of that form has one whole second in 10,000 refused |

**Tests.** `FactsTest`, and `CalendarPeriodsTest.theDatabasesNamesThatJavaLeavesOutAreKnown`. The two scripts broke on 9e5374a43.

**Cost.** None on the path of plain milliseconds but a search for a plus sign. A damaged year after 2099 still passes in a column that is not the clock, since far dates such as 2999-12-31 are in use.
