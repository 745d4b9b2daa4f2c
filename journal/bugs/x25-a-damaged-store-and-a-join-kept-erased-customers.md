# X25: a damaged store and a join kept erased customers

**Found by** a model-written review of the manual, which described both and called neither a bug. They are what [X25](x25-erased-customers-stayed-in-files.md) had left.

| where she stayed | cause | fix | test |
| --- | --- | --- | --- |
| in a `damaged-TIME` directory, while `purged_through` said that she had gone | No purge looked there, and no row can be taken out of such a store | A node reports no purge while it has one. It deletes it when a purge waits for that, and the node is whole again | two in `PurgeReportTest` with a mutant each, and `RocksStoreTest` |
| in a join with no bound, deployed beside a program that shows its column to have keys | The deploy judged each program alone | It also takes the lookups of the readers that are running | `ErasureIT` |

**When a damaged store may go.** It can be the last copy of the office's log, so the node must serve, have a log, and have finished its search there. That is when the runbook lets the operator delete it. It stays while no purge is under way.

**A regression.** We first deleted it only once the node's own purge had reached the fleet's step. An independent, model-written attack showed that this never happens beside a reader that looks back further than the retention, so every report stood still. It now goes as soon as the node could otherwise report more than the fleet has done.

## What is still open
A join that an earlier build took, or that ran before the program which shows what its column holds, keeps her. The report stands still and names it, so nothing untrue is said.

| option | why not |
| --- | --- |
| Drop the join's rows that are older than the retention | A later fact must still find them, so answers would be lost in silence |
| Drop only the rows with her key | The same, for her bookings. The shards also cannot tell a key that was erased from one that never had a row |
| Suspend the join | Its state goes, and its facts have expired, so its answers are lost for good. An upgrade, or any analyst's deploy, would do that to another's alert |
| Refuse the later program | It is sound, and to refuse it erases nothing |

So the choice between her rows and that program's answers stays with the operator. `PurgeReportTest` has it as a known bug.
