# What the fixes of formats 8 left open

**Found by** independent, model-written attempts to break those fixes on real processes. Each repeated, and held without its trigger. The causes were only read. **All are open.**

| how it shows | cause | test that is expected to fail |
| --- | --- | --- |
| A table that lists or unlists a parcel loses its alert, if a second rule has `!promise(p, _)` | `MovedDeadlines` takes a rule on facts for unchanged if its text is | `RowsOpenAtAChangeTest` |
| An edit from arrival to pickup loses a row that both versions give | The new version has only later facts | the same |
| A new holiday is ignored once another deadline of that day has passed | `Cut.isPast` goes by the tick | the same |
| An edit from ticks to a calendar loses a day | Not traced | the same |
| A sliding count with a rule for zeros gets two counts | `WindowCut` gives up in silence if a version may lack facts | the same |
| A holiday expires a lone depot's fresh facts | One fact dated after it makes `hasGoneOn` true | `PartialHolidayRetentionTest` |
| It expires fresh answers if only some streams are closed ahead | `SiteStatus.timeAt` takes the least close of all streams | the same |
| It expires fresh facts if the tally nodes are down at the close | `AheadCloses` proposes once, and forgets after 13 s. The log should say that a close was ahead | none |
| `why` of a count by region sends all 5,000 customers off site | Not traced | `WhyOfACountByRegionTest` |
| After an expiry, a table suspends a reader that looks back by the table's hours. It gets 422 if they pass through a rule | `LookBackAnalysis` bounds only a table's atom in the same rule | none |
| A reader that a table has suspended says that it can be resumed, and gets a false "no room". Seen once | Not traced | none |
| A Kafka source stops after a restore, if records that it had read were deleted | `TrailCheck` goes back to a record below the log's start | none |
