# What the fixes of formats 8 left open

**Found by** independent, model-written attempts to break those fixes on real processes. Each repeated, and held without its trigger. The causes were only read. Formats 9 fix them, and the marks on their tests are gone.

| how it shows | cause | test that showed it |
| --- | --- | --- |
| A holiday expires a lone depot's fresh facts | One fact dated after it makes `hasGoneOn` true | `PartialHolidayRetentionTest` |
| It expires fresh answers if only some streams are closed ahead | `SiteStatus.timeAt` takes the least close of all streams | the same |
| It expires fresh facts if the tally nodes are down at the close | `AheadCloses` proposes once, and forgets after 13 s. The log should say that a close was ahead | none |
| `why` of a count by region sends all 5,000 customers off site | Not traced | `WhyOfACountByRegionTest` |
| After an expiry, a table suspends a reader that looks back by the table's hours. It gets 422 if they pass through a rule | `LookBackAnalysis` bounds only a table's atom in the same rule | none |
| A reader that a table has suspended says that it can be resumed, and gets a false "no room". Seen once | Not traced | none |
| A Kafka source stops after a restore, if records that it had read were deleted | `TrailCheck` goes back to a record below the log's start | none |
