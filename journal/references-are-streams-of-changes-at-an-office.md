# References are streams of changes, at an office that no roster counts

An alert could not show its customer. Tables stop at 4 MiB and each change makes a version, and in a stream the unchanged customers expire.
[References](../docs/references.md) are keyed rows that are read as of a time.

## A reference is a stream with a key

| option | why not, or why |
| --- | --- |
| a table in the catalog, with deltas | the catalog would hold ten million rows, and nothing would say through when they are known |
| a new kind of relation, with its own wire and store | a second copy of closes, twins, repair, backups and grants |
| **a stream of changes** | all of those work as they are |

It has three hidden columns: `_deleted`, `_request` and the owner `_office`. A row is a change, and a deletion is a row.
The checker lowers `account{...} @ t` to "a change before `t`, no later one before `t`, and not a deletion". So types, privacy, needs, proofs and grants see ordinary rules. The oracle does not share that: `naive/ReferenceTable` plays the changes into a map.

The planner then replaces the negation by the greatest clock for each key and time that is asked (`rewrite/ReferenceReads`), since the negation is quadratic in a key's changes.
A reference is always arranged, whole, by its key's first symbol. So no reader guards it by its own `since`, and all find the same copy.
A read that binds no key goes through that copy.

## The office is in no cut's roster

If the office were a depot with a flag, each "every depot" would have to remember to skip it, and the next one would forget.
Instead a cut's roster lists only depots, and names the streams that are references. The office's close fills that stream's row of the cut (`SiteRoster`), and `Cut.resolve` takes the stream.
So a need on a reference is a need of the office, and no other need can be. Ticks, horizons and the fleet's time never see it.
The catalog does the same: `Fleet.depots()` leaves the office out, and it is never open to newcomers as a sponsor.

It cannot be written off, since its readers would then answer from rows that are known to be incomplete. The name `office` is refused for new depots.

## The office's index

A depot finds a repeated fact among those of one clock. A first snapshot has ten million at one clock, so the office has its own index, by key and clock (`log/ReferenceIndex`). It also gives the 409s and `?current=true`.

A line with no `at` is stamped by the office, so its repeat is not the same row. A depot's receipts would not do: they are kept by the period of a line's clock, and recall all of a call's lines or none.
The row itself carries a mark in `_request`: a hash of the request's id, the line's position and the line. It travels with the row to the other member, and lasts as long.

## Snapshots

The client compares the file with the current rows and sends the difference, so the office needs no staging area.
The first holds from −2^53, the least time that JSON carries exactly. A wall clock closes a reference only after a close that names it, which the first snapshot ends with.
A later snapshot holds a claim, as a source does, and all its rows take one time.

## Checked by

`ReferenceCampaignTest` draws 23 shapes of reader under faults, against the oracle. It found [one bug](bugs/ticks-were-lost-while-the-office-lagged.md).
`OfficeTest` has a script for each rule of the office, and ten mutants named `office:` break them one by one.

## Ten million rows and 100 readers

One run, on eight cores of a machine that was busy with other work: two depots, the office, and one shard on two tally nodes with 2 GB of heap each. The wall clock's allowance was 2 s.

| what | result |
| --- | --- |
| the first snapshot, a sorted CSV of 399 MB | 6 min 26 s. The command grew to 1.2 GB |
| the office's disk, at each member | 469 MB |
| a tally node's disk, with 100 readers | 284 MB, in one arrangement |
| bytes from the sites, for the first reader and for the last | 489 MB, and none |
| 100 changes and 20 bookings a second, for 40 s | a batch of ten changes took 5 ms at the median, and 18 ms at most. Progress was under 2.9 s behind the clock |
| answers | each reader gave just the 769 rows that a model-written script expected |
| one more reader, until its progress passed its deployment | 3.2 s |

Snapshots and marks [have since moved into the office](the-office-keeps-a-change-until-it-is-closed.md). Before that, snapshots [became quicker](a-snapshot-is-sent-while-it-is-read.md).
The marks were at first indexed by their hash alone, and the office then spent the load in random reads. They now follow the row's key. The two loads ran beside different work, so the gain is not known.

## Purging

It is [an expiry of the office's whole log](the-office-purges-by-writing-its-live-rows-again.md). The design that stood here is among that entry's options.
