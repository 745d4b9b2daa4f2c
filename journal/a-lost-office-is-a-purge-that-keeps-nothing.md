# A lost office is a purge that keeps nothing

## The problem
An office that lost both disks never served again. A depot escapes by taking a new name, but the office's name is a constant, and twins refuse a log that lacks a point which they have seen. The shards cannot refill it, since they hold only some columns.

## Options
| option | verdict |
| --- | --- |
| An incarnation in the catalog, in every flow and in the known points | The design's sketch. Twins would need new code to drop a source and its arrangements, and every message from an old machine a new check |
| Go on from the backup, at the last point that was seen | Twins hold keys that the backup lacks. No snapshot would ever delete those, since the office does not know of them |
| Have the twins delete their own rows | Programs with blinded tests and states keep copies of their own |
| **Write the log that a purge would leave if it kept no row** | chosen |

The new log has the old name, and starts 2^32 entries on. Everything else then follows from rules that had tests already. Every point that anybody has seen lies before its start, and so passes. An old disk is a copy that is far behind. A twin with old rows has been overtaken by a purge, and is refused. Programs that read no reference skip ahead. `purgedThrough` bars reads of the past, and a claim holds each reference's closes until its snapshot.
Two members that are both given the permit write the same log. At first a reader which the office refused was resumed from its progress, as one is after a write-off. It now [keeps its state](readers-keep-their-state-when-the-office-is-lost.md), which has replaced what the next section describes.

## The millisecond
We first closed the new log where the old one had been closed, at C. Every reader was then suspended: its progress is C, so it goes on with a read as of C + 1, which sees the changes through C, and those were lost.

| the snapshot's time | a reader whose progress is C |
| --- | --- |
| C + 1 | is suspended, always |
| C + 1, and the reader goes on from C + 1 | can silently miss an answer of that millisecond |
| **C** | goes on. A fact at C + 1 that had been answered is answered again, with a second row if the snapshot differs for its key |

So the log is closed through C − 1. No twin minds that a close goes back, since all that compare places go by positions, and no reader survives.

## What an independent, model-written test found in it
- A writer that had been retrying got its 200 before the snapshot, which then superseded its change. A reference now takes no change until it has had its snapshot.
- C was the furthest close of any reference, so a calendar that was closed a year ahead barred every reader for that year. The catalog has one purge time for all references. So a close that is over a day beyond the middle depot's no longer counts: C is the last of the others, or else the depots' close. Such a reference is opened again from C.
- That first mend gave second answers: with half of the depots a day behind, an ordinary close looked far ahead, and was taken back under rows that had been delivered. The office now waits while any program reads a reference whose close it would take back, and names those programs. A purge time for each reference would let them be suspended instead.

## What it does not do
- It uses no backup by itself. The design had answers from an older backup carry `written_off` until a snapshot came. `salvage` prints that backup as a snapshot instead, so stale rows are the operator's choice, and no answer has a label.
- A close that only a question had seen, and no twin, is not known.
- Like a write-off, it ends the fleet's being replayable.

## Backups that lack only what the site wrote by itself
The catalog already kept such entries for a depot that had closed ahead. Now any site under a manual clock reports them once it has been idle for a second. On a wall clock a close follows within that time, so it would be useless.
A purge's entries have rows, and cannot go into the catalog. Making them again would need their secret salts. So the catalog gets their digests, the restored log takes a `StandIn` for each, and purges anew.
Only a whole purge is reported, and it is taken in one write: a copy with stand-ins for the kept rows that then got the real end from its partner would drop rows. For that reason a depot's expiry gets no stand-ins, since a later expiry can rely on its carried facts and states.
The tail has room for about 700 entries, by its sizes. That was not measured.
