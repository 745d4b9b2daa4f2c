# The office purges by writing its live rows again, and each twin by copying its arrangement

A deleted customer stayed for ever, in the office's log and index, and in every tally node's arrangement. The office's closes stayed too, so each new copy had more of them to read.

A purge through `P` drops a change that has a later one of its key up to `P`, and a deletion up to `P`. No read as of a time after `P` can tell. `P` is the fleet's `expiredThrough`.

## At the office

| option | why not, or why |
| --- | --- |
| blank rows in place, with a digest that does not cover them (the earlier design) | a second kind of digest in the replica, the spare, backups and mending. An old disk that resumes in the middle would miss a deletion, and need a rule of its own. The closes would stay |
| clean a prefix at a time, as a depot does | a kept row lands a whole retention further on, so erasing it takes up to two |
| **append all live rows, and expire all before them** | it is the depots' expiry, with its rule for twins, its copies from a base and its refusals. It costs one copy of the references for each step that ends a row |

None of the first two was built. The earlier entry had rejected the third, because closed rows then lie behind their closes. Three rules mend that:

1. `Base.wholeFrom` is where the kept rows end. Before it, a feed shows no close.
2. Kept rows whose first entries have not expired read as empty. So running twins are sent nothing again.
3. A reader with a part of the expired log is refused, whatever it reads. It may hold a row and lack its deletion.

A wrong guess: that the office must learn each reader's floor. It need not. A twin that has saved past the kept rows has all that it will ever ask for, so the office waits just as a depot does, and a slow reader delays only its own twin.

Keeping deletions for one more round would let an overtaken backfill go on. It was dropped, since that reader's closes would go back while it crossed the kept rows. The office waits for the readers that it knows of, and a run that is overtaken all the same is evaluated afresh.

Each member sweeps its own index, from a list of changes by clock, so that costs what the changes do and not what the rows do.

**RocksDB** keeps deleted keys in three places: in files that no compaction has met, in tombstones that only moved down, and in the manifest, which has the first and last key of every file. So a purge orders [merges of its files](bugs/n65-a-purge-filled-the-disks.md) through a marker file, and the office begins a new manifest with each change of its files. ([At first it did not.](bugs/three-real-files-kept-a-purged-customer.md))

## At a twin

`PurgeWaits` gives each plan the waits after which it is done with a time, from the analysis that forgets rows. `FirstRead` gives the earliest time that a run can read at all, by carrying its facts' least clocks up through its rules. The catalog refuses a run by that.
The look-back's own analysis would not do: it goes down from the answers, and finds no bound for `missing(p, t), booked{parcel: p}`, though a `since` gives one.

`EndedRows` walks the links of the keys that have more than one row, and a `RowCopy` leaves those out. An arrangement remembers its `firstRead`, so no reader is given one that was purged too far.

**A trap.** A read was "this row, and no later change". Its two atoms can be served by copies that were purged at different times, and a row whose deletion has gone from the other copy then holds again. Now every read finds its row by `max`, which is right on any copy.

## Reads that list keys

They kept a copy of their own, which no purge could reach. Now they go through the shared arrangement (`RowListing`), and only the keys leave it.
Reads by a constant key or by a value [followed later](every-read-of-a-reference-is-arranged.md).

## Checked by

- `PurgeCampaignTest` draws readers under faults, emptied disks and old ones, against an oracle that has every change. It then searches all disks for a deleted customer. Seeds 0 to 119 passed. Its replacements found [one bug](bugs/a-references-reader-could-not-catch-up-after-expiry.md).
- `PurgeTest` has a script for each rule, and eight mutants named `purge:` break them. The trap above has no mutant: no script yet makes one read use two copies.
- `ReferencePurgeIT` searches the files of real nodes, and then verifies a seal, backs the office up and restores it. Compression can hide a text from such a search, so it first sees that each node's files show it.
