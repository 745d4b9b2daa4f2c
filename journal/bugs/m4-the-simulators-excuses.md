# M4: what the simulator let through

**Found by** the review of 08e68a77.

A review listed the places where the simulator's checks accepted too much. Each is now gone, or is described here with what it can still hide.

| where | what it let through | now |
| --- | --- | --- |
| `VersionModels` | Nodes were never compared, so a row that was not owed could differ between them | Every row that anybody was given must be at every node, and `Comparison` demands the same rows from the same versions. No new answer may bear a stamp that a `progress` has covered |
| `VersionModels` | A handed-over row was allowed, and not demanded | It is demanded, under the `progress` at which the old rules make it final, if every version until then derives it. Only an output of which the reply warns is left out: that is W3's open part, and the analyzer's `Boundary` says which outputs those are. `HandoverTest`, `UnlikeVersionsTest` and `LongHandoverTest` do not take its word |
| `ProgramModel.isFinalThrough` | A row was owed under a `progress` only if one engine gave it too. An engine that stopped owed nothing | Rules that never wait are judged by the oracle alone, and an engine that stops fails the seed. For the others the oracle knows no needs. But each row that the engine makes final must follow by the oracle, then and in the end, so no need that is too small can excuse a row as being from before a `start` or a version. One that is too large only moves a row to a later version, which owes it or has it handed over. So this can hide a late row, but no lost or wrong one. `KnownNeedsTest` has needs that were worked out by a model |
| `Subscriber` | Any repeat on another connection | A row that the last `progress` covers never comes again, and one that the cursor knows of comes again only in the two cases of [K25](k25-a-resumed-subscriber-can-get-a-repeat.md). The other repeats were rows that came after the last `progress` of their connection |
| `Operator` | Any refusal to move a shard or to remove a node | Some version of the catalog since the call must give the reason |
| `Operator`, `NewVersions` | "Expired", on the node's word, and any reason why a version cannot start | The catalog must show that something has expired. That had hidden a bug: some pairs of accepted rules could not be planned together. No such refusal passes any more |
| `Simulation` | A program that could not be resumed was removed, and owed nothing | The subscribers of every removed program must have all that their `progress` promised |
| `Losses` | No close ahead, write-off, or loss of a whole site | [The drills](../../docs/testing.md#the-simulator) have those. The later drills also lose confirmed changes of the catalog, put all machines of a site back, and demand `progress` beside a silent tally node. Only scripted tests move a node |
| `Clerk.mayCheck` | The node's guard looked at only some answers | It was removed with W1, and the guard sees every new answer. It is off once a site has been written off, and there the drills check the same at the subscribers |

**The tests.** Mutants name the checks of repeats, refusals, labels, restored sites, lost changes, old machines, and answers and health during a silence.

**What it cost.** `DrillsTest` adds 120 seeds to `bin/test`. The older seeds draw what they did, except that late starters and edited sources now keep to the compiler's budget, as a real node makes them.

## The second reading

A model that had not written them read the changes to the checks from 13ac1998 to 5acff63e, and the 20 mutants that were changed.
`VersionModels` and `ProgramModel` are as strict as before, or stricter. `Losses` spares more disks only in a drill that restores a site. These places had become looser, or were looser than they had to be, and are mended:

| where | what it let through | now |
| --- | --- | --- |
| `DepotRecord` | After a restore it forgot whatever the site's log lacked, even what the backup had | The site must have every committed entry of its backup |
| `Operator` | A refusal for which only a later version than the refusing node's gave a reason | The reason must lie between the call and that node's version |
| `Simulation` | Any close that was shown for a lost site | One that it made, or the close for ever of its write-off |
| `Simulation` | An overdue disclosure at any depot, once some site was lost | Only at the lost site |
| `Seals` | Answers that expired past a lost site's closes before it was written off | Only once it is written off |
| mutant "one site vouches for an old disk" | It had come to remove two guards at once | It removes only its own again, and is caught |
| mutant "a deployed program is read by the newest schema" | One of its two edits had been dropped | That edit is a mutant of its own, and is caught |

Twelve other mutants are requoted with the same meaning or name one more check. Six name another test than before, and each still breaks the same line.

Two checks were wrong, and are replaced:

- Where a site and all tally disks were lost, a labeled answer can take the place of a lost one, below every cursor. Only the last subscribers saw it, and the judge took it for late (seed 10020064). Fresh subscribers now read every node before the judge expects no more, so a row that really is late still fails.
- A `start` leaves out the rules that no output uses, so a late starter was accepted with such a rule that would leak. It never ran, but the simulator threw when it planned that source with no `start` (seeds 20000194 and, with replacements in every seed, 20121424). Such a source was then drawn again, until [the third reading](#the-third-reading).

One demand has changed with the product. [To use a removed program's name again](p2-a-name-passed-to-another-program.md) now takes half of the open sites, as a replacement does.
So that one call may wait while the only open site is silent (seed 20030005, with `-Dtallymark.replacing=50`). It must succeed once the site is back, and in any other silence at once.

## The third reading

A model that had written none of it read the changes above, and those to `checks/` since 5acff63e. None hid a bug of the product, but three were looser than they had to be.

| change | verdict |
| --- | --- |
| Fresh subscribers where answers were lost | The reason holds, but whatever they saw counted as having come, even a row that the others were owed. **Narrowed:** they vouch only for a labeled answer at or below every other subscriber's `progress` |
| A late starter is drawn again | That took accepted programs out of the workload. **Put back:** the model leaves out the unused rules instead. `UnusedLeakTest` gives such a program a table, a replacement and an empty disk, and no private value leaves a depot |
| A refusal's reason lies between the call and the node's version | It let a node refuse by a version from before the call, which the old check did not. **Mended** |
| A reused name may wait for the only open site | **Sound.** A tally node on an old disk would ask that very site, so it must know of the removal. The call must still succeed afterwards |
| `reasons` in `checks/wording.py` calls a row final once its needs are closed | **Sound,** and no looser. Such a row is delivered as final. Each verdict still has to be the one expected, and the sample has one more row |
| `checks/promises` accepts a handed-over row in a question, and one whose earlier rules had no need | **Sound.** Both versions must derive it. It is demanded only within 10 s of the boundary, and the longest window that is replaced there is 10 s |
| `checks/promises` lets a handed-over row expire by the earlier version's time | **Sound.** That is its stamp. Delivered rows are now demanded up to the reader's `progress`, which is no earlier than before |

## What the later drills leave out

- Changes are not lost where facts expire or a site is lost, since [the catalog's page](../../docs/guarantees.md#what-is-not-promised) leaves those to the operator.
- A site on old machines has its line up. What it takes while it reaches no tally node is the README's first known issue.
- No tally node is silenced in a fleet with a cap on disclosures, which waits for the catalog's quorum (seed 20021247, with replacements in every seed), or where a shard has one twin.
