# N20: age wore the fleet out

## How it showed
The sources of ended versions filled the catalog, so that nobody could deploy or ask. After 319 daily tables no table could ever be put again. A subscriber that resumed at another node waited until that node had read all of the program's answers.

## The cause
Ended versions counted against the quotas, no table was ever removed, and a cursor from another node began at the start of the log.

## The fix
- Ended versions count against no quota. When the catalog is full, `EndedVersions` forgets those whose facts have expired, and then the oldest of the author with the largest history.
- When a new table finds no room, `OldTables` stores each old one as its difference from the next. If that is not enough, the oldest whose facts have expired lose their rows. A program or a question that would read one of those is refused, and says so.
- A log's milestones say which progress covers the stretch before them, and a resumed subscriber skips the stretches that it has had.

## The test
`HistoryRoomTest`; `ManyTablesTest`, in its two tests of room; and `ResumeLongLogTest`.

## What it cost
- Proposals have a trailing flag. An entry without it is replayed under the old quotas, so it has the outcome that it had. While any voter runs an older build, the leader writes only such entries.
- There is a new change, `ShrinkTables`, and a table has two new stored forms. Milestones have two more fields, and those of an older build are not skipped.
- Tables that differ wholly from each other still fill the 4 MiB if facts never expire, since each is needed to derive answers again. The reply now gives that reason.
