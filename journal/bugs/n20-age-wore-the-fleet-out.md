# N20: age wore the fleet out

**Found by** the review of 08e68a77.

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

## Attempts to break it
One analyst replaced one program 93 times, half of them with a large source, and two tally nodes with 1 GiB of heap ran out of memory.
A tally node keeps its last 1,024 changes for nodes that are behind, and each held the program's whole history, which may now be 11 Mi characters.
It now keeps only the last value of each item, which is all that it ever sent. The same run then went on for 199 replacements, with 250 MB live at most.
`HistoryRoomTest.aCopyKeepsAHistoryOnceHoweverOftenItsProgramChanges` shows it.

A change also carried the program's whole history to every depot, which held several copies of it. Both members of a depot with 64 MiB of heap ended at a history of 3.5 MB.
Once a history passes 64 KiB, each ended source is now an item of its own, on disk and in news for depots (`SourceItems`), and is sent once. The same depot then went through 59 replacements of 250 KB, and a restart.
`HistoryRoomTest.aDepotIsSentEachEndedSourceOnceAndKeepsThemAll` shows it. A depot of an older build has such a history without its sources until it is upgraded, so it cannot restore them if every tally node loses its disk meanwhile.

A node with an empty disk got the whole catalog in one message, from every tally node and its partner at once, and again in the reply to each of its requests. With 7 MB of programs, that ended a depot node with 64 MiB of heap.
News of over 1 MiB to or from a depot is now only offered (`Offers`). The receiver fetches it from one sender, a page at a time, and takes it when all has come (`PageFetch`). A depot lends its copy as its disk has it, so it encodes no long history.
`PagesTest` and `ManyTablesTest.aDepotWithAnEmptyDiskIsSentALargeCatalogInPages` show it. It costs a round trip for each 256 KiB, three new messages, and trailing fields in three others. A node of an older build is sent whole news as before.

**Attempts to break it.** `SourceItems` was read against a version's number that is used again, a program that is removed and added again, a disk of an earlier build, and a depot that is upgraded in between. Nothing was found.

With 9 MB of programs and 64 MiB of heap, each member was then refilled from the tally nodes and from its partner. But both ended when every tally node lost its disk: each held its old catalog, its offer of that, and the new one twice.
A depot now withdraws its offers when it begins to fetch, and keeps a program that has not changed in place of the new copy. The same run then ended well.

Slow pages showed two more faults, which `PagesUnderFaultsTest` has.

- Voters on old disks wait 10 s for a newer copy at a depot. Thirty pages at 0.9 s each took longer, so they went on without thirty confirmed programs. The time in which a fetch is under way no longer counts, up to five minutes. Changes wait that much longer if a depot offers a copy and sends no page.
- While the catalog kept changing, a depot that took 14 s for a page never caught up: the newer offers that it was made pushed out the one that it was fetching. Offers that nobody has fetched from now go first.

Fourteen random series of 70 changes then ran with long histories, reused version numbers, storms, power cuts, and empty and old disks at depots. Each ended with the loss of every voter's disk. No copy ever differed, and no source was lost.

In a rolling upgrade on real processes, a new member was refilled by old nodes, and an old member caught up on 2 MB. Emptied voters then went on from one member of each build, with three restarts meanwhile.
