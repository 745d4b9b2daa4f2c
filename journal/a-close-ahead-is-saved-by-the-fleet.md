# A close ahead is confirmed only when the catalog and the twins have saved it

**Problem.** A depot that shuts for a weekend closes ahead and is switched off. Lifting the check on future closes looked like all there was to do. It was not,
because every other part of the system recovers by asking the depot again.

| what would have gone wrong | what was done |
| --- | --- |
| A twin that restarts goes back to a checkpoint up to 10 s old, lacks the close, and waits all weekend | The close goes into the catalog. A twin that sees it there saves at once. The reply says `may_switch_off` only when every twin has |
| A restarted twin never counts as a copy, since it has not heard every depot | A depot counts as heard while the twin has all of a log that is closed into the future |
| A new program starts at the start of every log, and waits all weekend | See below |
| Retention goes by the depot's close, so it would expire all its facts | It goes by the earlier of the close and the clock |
| Every other depot seems a weekend behind, and pages the operator | Such a close does not count as the leading one |
| A new depot that it sponsors could take no fact until Monday | It sponsors last |

**New programs.** The catalog's record has the log's marks and a time after which it has no fact. A program that reads only later facts is owed nothing by that log,
provided that its depot stage sends nothing without a fact. The twin then raises that program's cut by itself.

The first design moved the program's position in the depot's log instead. That would have had to reopen flows, and to be repeated for each way of ordering from a depot.
Raising only the cut changes no flow: when the depot is back, the program backfills as usual, and is sent nothing.
Keeping the record at the twins was the other option. A lane with no programs has no flows, so it would not have had it.

A program that reads earlier facts must wait. They are at the depot and nowhere else, and an alert without them could be false.
