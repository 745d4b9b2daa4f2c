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

**The report, and three more forms of join.** `purged_through` rose before any file was rewritten. And `KeptKeys` missed a key in a derived relation, as a stream's first symbol, in a column that only another program looks up, and in an earlier build's program. [The decision](../a-purge-is-reported-by-every-node.md) has both fixes. `PurgeReporter` has taken the place of `ErasureWithoutTwins`, and `ValueOrigins` that of `SameValues`. The tests are `PurgeReportTest` with four mutants, `PurgeTest`, and `ErasureIT`, which now searches the real files as soon as the purge is reported.
