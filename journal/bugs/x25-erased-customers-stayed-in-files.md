# X25: erased customers stayed in the files

**Found by** independent, model-written tests of the office and of the disks, which searched every file for a customer long after her deletion.

| where she stayed | cause | fix | test |
| --- | --- | --- | --- |
| at a tally node that runs no twin, in an old checkpoint or in the text of a question | only a twin's checkpoint had the store compacted | `ErasureWithoutTwins` does that at each step of the purge | `PurgeTest`, and a mutant |
| at the office, in the snapshot of a backup that was broken off | only the command deleted it, in a `finally` | The backup's lock now lies beside the snapshot, and the node deletes a snapshot whose lock nobody holds. It also drops an unclaimed one when it starts | `AbandonedBackupsTest` |
| in the text of a question, in the depots' copies of the catalog | no purge reached a depot | A depot that has seen a question merges the catalog's files alone at the next step | `ErasedQuestionsTest`, `StorePurgeTest`, and a mutant |
| in the same text, in the voters' Raft logs | only a snapshot drops an entry, after 32 to 256 changes | That step makes each voter owe one. MicroRaft needs 32 entries between two, so the leader adds empty ones | `ErasedQuestionsTest`, and a mutant |
| on the shards, in a join of bookings with no bound | a later scan must still find the booking | Under a retention `KeptKeys` refuses the join, and a first retention is refused while it runs | `PurgeTest`, and a mutant |
| on the shards, beside a reader whose successor was only scheduled | [the check looked at the newest run](w62-a-late-read-dropped-true-rows.md) | it looks at all | `PurgeTest`, `ErasureIT` |

**Which columns hold a reference's keys.** No schema says so, and the join that leaked did not read the reference. We go by the column's name, and by the variables that link a column to the key (`SameValues`). That alone would refuse every unbounded join of parcels in a fleet with `cancelled(parcel key)`, so a stream's first symbol does not count. We first let it count where the program reads that reference, and that refused an ordinary wait until `due` beside `cancelled`. A state is left alone, since its own rules say how long it holds a tuple.

**Cost.** A tally node with no twin merges files at each step, as the others do. After a question, a step costs each depot's node one flush and a small merge, and the catalog 64 empty entries. That was not timed.

**What is left.**
- `purged_through` is the time as of which reads are refused. It rises before the files are rewritten, and no node reports when it has finished. `ValuesThatNobodyNeedsTest` shows that, as a known bug. A true report was designed, and not built. Each tally node and each of the office's would tell the catalog when its `StorePurge` has ended, and the least would be shown. The office and the shared arrangements know their times. A program's own copy of a reference does not: its rows go as the engine sweeps, and leave a checkpoint only when its layers are merged. Without that time the report would be one more false promise.
- A join that an earlier build accepted goes on, and so does one that keeps the keys as its stream's first symbol, or under another name without reading the reference. A derived relation is judged by its columns' names alone, since a plan's tables are not the program's relations. `PurgeTest` has that as a known bug.
