# M15: reports were out of date

**Found by** independent, model-written tests of files and of changes.

| how it showed | cause | fix |
| --- | --- | --- |
| `GET /v1/schema` counted the founding table's rows for ever | It did not look in the catalog | It counts the newest table |
| A module that was deleted and put again was version 1 again, so a restored program with the old text was not `outdated` | The count went with the module | It goes on from the highest version that any program remembers |

A list of deleted modules would have grown without bound, and a number that no program has can mislead nobody.

**Test.** `ReportsIT`.
