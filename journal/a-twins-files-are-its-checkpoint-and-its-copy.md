# A twin's files are its checkpoint and its copy

**Problem.** A row was on a tally node three times: in the heap, in scratch pages once it spilled, and in a log in RocksDB. That was 101 bytes of disk and 455 written for each fact.
A restart appended every row again. A copy sent them one piece for each round trip, and the lender could not save for as long as that took.

## Decisions
**A checkpoint names files.** Its order is: what was given, each program, the rows' manifests, a sync of their files on another thread, what was sent.
No program may be saved after the manifests, and rows are dropped only below the floors of its start. The list of files is written in one batch with the checkpoint's header.

**Nothing deletes a file but the sweep.** Each second, `TwinFiles` takes what neither the twin, a checkpoint, a kept checkpoint nor a copy under way names, syncs RocksDB, and then deletes it.
Counting references would have needed a second rule for orphans after a crash. A twin also saves whenever its files differ from the saved ones, so dropped rows leave an idle node too.

**The files lie flat in RocksDB's directory,** and get their names only once they are synced. Whatever moves, restores or sets aside a store takes them along, and a torn file never has a name.
A name has the length and the checksum, so equal names mean equal bytes on any node.

**A copy takes the files first, and the keys last.**

| order | against it |
| --- | --- |
| Hold one checkpoint still for everything | The lender cannot save for minutes, so no fact expires and its own restart gets longer |
| Keys first, then the files under a lease | The copy is minutes old when it starts, senders may have trimmed past it, and the lender needs leases |
| **Files while the lender goes on, then the keys and the new files** | A file that is merged away meanwhile is fetched in vain |

Its last phase is the old protocol, so that protocol's tests and mutants still hold. Files come as one stream of 256 KiB chunks, up to 16 at once, which the lender reads off its twin's thread.
The window shrinks when replies queue, since they share a connection with the lender's answers. `TwinFetchTest` holds it under a tenth of a round trip for each chunk.

**Old rows are imported by appending them.** Their pieces are deleted only after a checkpoint has named the files. `RowImportTest` ends the node after each write of that checkpoint in turn.

## What we measured
One run each, on 8 cores of a machine with a load of 70 to 150, so the times are upper bounds. Both fleets had 3 tally nodes and one shard:
`bench --seed 1 --depots-named 600 --depots D --analysts N`.

| | D = 8, N = 1,000 | D = 4, N = 3,000, a later build |
| --- | ---: | ---: |
| facts | 26.5 million | 13.3 million |
| files, bytes a fact: normal lane, critical lane | 32, 7.0 | 31, 8.3 |
| bytes written for a fact by the critical twin, checkpoints included | | 24 |
| saved state of the programs themselves | about 1.6 GB | about 2.3 GB |
| a copy of the normal lane | 2.5 GB in 24 s | 2.7 GB in 27 s |
| a full copy again after a kill | over 200 s | 54 s |
| the same from an empty disk | | 95 s |

**We had expected the rows to be the cost of a restart. They no longer are: the programs' own state is.** Each `missing_unless_contained` kept 150 to 300 MB in its engine,
and in the first fleet `reached` kept 877 MB.

- *Restoring* it took more than 20 s of one thread in the first fleet. Engines are now made on the twin's thread, and filled on all its workers. The two fleets differ, so we have no figure for that gain alone.
- *Saving* it was 43% of the twin's thread during a minute of a checkpoint, at 3,011 programs. Flushing rows and tending files were under 1% together.
  In that minute the twin wrote 1.3 GB to RocksDB, which wrote 2.1 GB more, with 31 CPU-seconds of flushes and compactions. `progress` still came within 205 ms at p99.
- A twin counts as a copy only once it has saved, and a checkpoint ran for only two fifths of each second. One that something waits for now uses the whole second. That came after these runs.
- Unsynced pieces lay in the write-ahead log until the next close's sync, which every lane's answers wait for. Syncing 25 MiB took 10 to 13 ms on this disk. A checkpoint now syncs after each MiB. We did not measure what that gains for an alert.

**Next:** large sections of a checkpoint should be files too. They would be written once and not 2.6 times, and be copied by the pipelined path.
