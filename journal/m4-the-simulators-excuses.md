# M4: what the simulator let through

A review listed the places where the simulator's checks accepted too much. Each is now gone, or is described here with what it can still hide.

| where | what it let through | now |
| --- | --- | --- |
| `VersionModels` | Nodes were never compared, so a row that was not owed could differ between them | Every row that anybody was given must be at every node, and `Comparison` demands the same rows from the same versions. No new answer may bear a stamp that a `progress` has covered |
| `VersionModels` | A handed-over row was allowed, and not demanded | The same. `HandoverTest`, `UnlikeVersionsTest` and `LongHandoverTest` demand them |
| `ProgramModel.isFinalThrough` | A row was owed under a `progress` only if one engine gave it too. An engine that stopped owed nothing | Rules that never wait are judged by the oracle alone, and an engine that stops fails the seed. For the others the oracle knows no needs. In the end it alone says what a program with one version owes, so this can hide a need that is too large, but no lost or wrong row. `KnownNeedsTest` has needs that were worked out by hand |
| `Subscriber` | Any repeat on another connection | A row that the last `progress` covers never comes again, and one that the cursor knows of comes again only in the two cases of [K25](k25-a-resumed-subscriber-can-get-a-repeat.md). The other repeats were rows that came after the last `progress` of their connection |
| `Operator` | Any refusal to move a shard or to remove a node | Some version of the catalog since the call must give the reason |
| `Operator`, `NewVersions` | "Expired", on the node's word, and any reason why a version cannot start | The catalog must show that something has expired. That had hidden a bug: some pairs of accepted rules could not be planned together. One such refusal still passes, that of a blinded value matched with an open one, which is [a known issue](../docs/known-issues.md#bugs) |
| `Simulation` | A program that could not be resumed was removed, and owed nothing | The subscribers of every removed program must have all that their `progress` promised |
| `Losses` | No close ahead, write-off, or loss of a whole site | [The drills](../docs/simulator.md#what-a-seed-draws) have those. Only scripted tests lose a confirmed change of the catalog, or move a node |
| `Clerk.mayCheck` | The node's guard looked at only some answers | It was removed with W1, and the guard sees every new answer. It is off once a site has been written off, and there the drills check the same at the subscribers |

**The tests.** Mutants name the checks of repeats, refusals, labels, restored sites, and answers and health during a silence.

**What it cost.** `DrillsTest` adds 80 seeds to `bin/test`. The older seeds draw what they did, except that late starters and edited sources now keep to the compiler's budget, as a real node makes them.
