# A seal is verified by counting again

A seal says that each depot had closed through some time, with so many facts. The only check was to download
the depot's facts, which an analyst may not do, and which moves them.

## Options (reasoned, not built)

| who counts | why not |
| --- | --- |
| the client, from `GET /v1/facts` | facts leave the site |
| the depot reads the count in its own close | that is where the seal's number came from, so it would catch only a tally node's mistake |
| the depot asks its index | the index made the close's count |
| **the depot reads every entry of its log** | chosen. It shares nothing with the count that it checks |

It reads to the log's end, and not only up to the close. A fact that was taken after its time was closed is the
worst thing that a depot can do, and it lies beyond the close.

It counts rows, and relies on the log to have each fact once. To prove that too, a depot would need a set of all its
facts' hashes in a small heap, or a sort on disk. A fact that was logged twice, and counted twice by the close, would pass.

## Expired facts

The log's base has the number of facts before its start, and a time that none of those that left was after. For a mark at or
after that time the sum is exact, though part of it is on record and not counted. For an earlier mark there are only bounds, which
`verify` reports as a result of its own. The trap is a carried fact: it is in the base's number and in the log too. The simulator
now has every node of every depot count at the end of each run, and a seeded bug for that trap.

## Cost

The count goes a megabyte at a time, with its place and sums in a cursor, so no node keeps state for it and a change of owner does not matter.
One call works for a second at most, so a paused node is noticed as with any call. A node makes one count at a time.

Measured once, on a shared machine with a load of about 50: `verify` of 1.5 million facts at three depots, 1.3 million of them at one, took 2.5 s,
and `status` on the same fleet took 2.4 s. So the JVM's start was most of it. A log that is not in the page cache was not measured.
