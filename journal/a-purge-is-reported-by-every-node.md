# A purge is reported by every node

## The problem
`purged_through` was the time as of which reads are refused. That has to rise first, so it said that a customer had gone while an office that was off, a silent depot or a full disk kept her in the files. [X25](bugs/x25-erased-customers-stayed-in-files.md) has the finds.

## Options
| option | verdict |
| --- | --- |
| A new member for "done", and `purged_through` as it was | Breaks nobody, but leaves the name that people already trust saying what is not so |
| Ask all nodes at each `GET` | A node that is down makes the answer fall, or vanish |
| One node collects, and tells the catalog the least | One change for each step, but a new protocol, and no word on who is late |
| **Each node keeps its own time in the catalog** | chosen. The reply can name the late ones |

## A time that may fall
A node can get ended rows back after it has reported: it stands in for a twin and copies its checkpoint, or a new program orders a reference that the office has yet to purge. Two rounds of reports do not close that gap. So each stage has a low-water mark, which falls at once with the stage before it, and rises only by its own work:

| stage | rises when | class |
| --- | --- | --- |
| arrangements, and a program's own rows | a search finds no ended row, or the engine has dropped them | `SavedPurge` |
| the checkpoint | one has been written that began after that | `SavedPurge` |
| the twin's folder | the files that it no longer names are deleted | `TwinFiles` |
| the store | an erasure that was ordered after that has ended | `PurgeReporter` |

Only the least of all nodes' reports is stored as rising. An earlier entry held that a program's own rows have no such time, since they leave a checkpoint only when its layers are merged. That was wrong: such a stage is always saved whole.

The depots do not report. They have no row of a reference, only the texts of questions, and 1,800 reports a step would load the catalog.

## Joins that keep keys
The check went by the names of a plan's columns, so each derived relation escaped it. `ValueOrigins` now traces every column of a plan back to the streams, which also covers numbers as keys and keys of several columns.
A stream's first symbol was exempt, for the sake of parcels. No rule can tell `signup(customer)` beside `account` from `scan(parcel)` beside `cancelled`, except that `cancelled` says nothing about its keys. So the exemption now needs that, or a blinded column. A list of customers with no other column, in a fleet with no other reference of them, still passes for one of parcels.

The check needs only the stored plan, so the tally nodes also apply it to what runs, with the lookups of all programs together. To suspend such a program would stop alerts at an upgrade, and let one analyst's deploy stop another's program. It holds the report back instead, and is named.

## Cost
One change of the catalog for each tally node and each of the office's, at each step. A twin no longer merges its store twice in a step, but it hurries one checkpoint. The office merges its store once after each start.
