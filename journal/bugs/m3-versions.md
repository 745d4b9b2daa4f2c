# M3: Suspicions about versions, tables and promises

**Found by** the review of 08e68a77, as suspicions and smaller points.

| suspicion | verdict | test |
| --- | --- | --- |
| A change of priority moves only the newest version | It did, and now moves them all. A later version's 422 could then come after an earlier one had moved, and so with a resume. All are now checked first | `ChangesThatWouldWaitTest`, `ApiTest` |
| A later table escapes the limit on passes over static relations | A deploy now counts the newest tables. A table that comes later is not refused for an analyst's program: the memory quota and the watchdog suspend that program instead | `TrialOfLaterTableTest`, for the rows that are counted |
| A change of over 40 MiB halts its node | Mended with [N4](n4-a-change-larger-than-a-message.md) | there |
| A runaway that is replaced may be suspended again before the time, so that `progress` never comes | Not a fault. That `progress` promises all the old version's answers up to the time. The program says that it is suspended, and can be resumed with larger quotas | none |
| A change with no time is put off by the same change that is scheduled | Confirmed and mended. It now overrides that one, and changes nothing only if the fleet could choose no earlier time. To find that out may take the polls of a change | `ChangesThatWouldWaitTest` |
| `versions` gives a first version no `from`, although the program has a `start` | Not a fault. `from` is where its rules or tables begin, and the API's page now says so | none |
