# The promise check and the changed tests after resharding

These checks are model-written, by a model that had written none of the code under test. They cover the changes since 71bfe320d.

## The promise check

Each scenario ran once, for the usual 100 s of faults, two at a time, at f78fafb6b. The machine's load was between 25 and 310 on 32 cores.
So none of these runs has the two later fixes: the one below, and the return of the grace after a failover.

| scenarios | seed | outcome |
| --- | --- | --- |
| `pair` | 71 | held |
| `moves` | 5401 | **broken**, twice: see below |
| `versions`, `retention`, `unusual-expiry`, `starts`, `files-expiry`, `races-wall`, `no-handover`, `late-wall`, `memory`, `roster` | 6301 | held |
| `planned-stops`, `restores` | 6301 | stopped to free the machine, and not judged |

Not run: `wall`, `disks`, `clocks`, `dates`, `write-off`, `secure`, `connectors`, `history`, `columns`, `limits`, `unusual`, `races`, `races-disks`, `disks-expiry`, `roster-expiry`, `unusual-dates`, `files`, `late`, `modules`, `conditions`, `teams`, `large`, `upgrade`, `calm`, and the self-test. No scenario changes the number of shards.

The loss and the breach of V5 that `pair` and `moves` had shown before did not come back. The timing is the machine's, so one run of each says little: the scripted tests in `CatchUpTest` say more.

`moves` found two other things.

| promise | finding | outcome |
| --- | --- | --- |
| P8 | A healthy program was suspended for a late answer that was not late | [Fixed](bugs/a-row-at-the-gate-was-taken-for-late.md), with a scripted test. The scenario was not run again |
| V4 | A restore of the text in force, with a later `start`, got 200 with that `start`, and no version began then | Open, and in the known issues. The same rules make no version by design, so only the reply is inexact. The check was not changed |

## Checks that had become looser

| check | what it no longer demanded | now |
| --- | --- | --- |
| `PurgeCampaignTest` drew neither shape whose read time has no bound | right rows from them under faults, and the erasure that the manual had just begun to promise for them | Both are drawn again. A reader may stop only if it has such a shape and names the purge, and must have given no false or double row. Any other must give the whole model |
| `ChangeChecker` excused any refusal if the old text reads all history | that such a change passes if no wait is open | That excuse also needs the former one, so none is wider than at 71bfe320d. `ChangesAgainstEachAloneTest` and `MinimaUpToDeadlinesTest` pass with it |
| The simulator's judge allows a wide catch-up after a reply that warned of one | any bound on the age of the rows that catch up there, even the old look-back that the warning names. It also takes the product's word that the rules were too tangled | Left so. The rows must still be true, marked and final by the change, and all that are owed must come. The chain checker had that excuse already. It allows no everyday change to be wide, and one script, `rulesWithTooManyWaysCatchUpOverTheOldLookBack`, tests the bound |
| The `@KnownBug` of `WaitsOnExpiredFactsTest` became a test of a refusal | that a table which shortens deadlines can begin before a scan that has ended a wait on an expired fact | Left so. It demands the refusal, the earliest time, and the exact rows from then on. The loss is gone because the change is put off, and not because the alert comes |

### The dropped shapes hid a leak

With both shapes back, a deleted customer stayed in the tally nodes' files in 4 of 12 runs. Six of the runs drew only those shapes.
In the one that we watched longest it was still there after 15 more minutes of virtual time, with every reader level and none suspended. So it is never, and not slow.

In both runs that we traced, the cause was shape 34, `missing(p, t), scan{parcel: p, status: s}, account{tier: s, zone: z} @ t`, with its work on the shards. Its plan keeps a wait with no bound.
`PurgeWaits` cuts such a wait off only if each read begins with one tuple that is not arranged, and that is our reading of why it does not here. The arrangements that the program reads are then purged for no reader.

Such a reader had always held the purge back, but the manual now said that none does. The fix needs a check of late reads in a join of two arranged tables, which is not built.
The manual and the known issues say so, and `PurgeTest.soDoesOneThatLooksAScanUpByValueOnTheShards` is a `@KnownBug`. Its twin at the depots passes. The campaign draws shape 34 only in the runs that allow rows to stay at the tally nodes.

## The other changed checks

113 files of tests and checks had changed. We read each place that lost or changed a line, after a script had left out renamings, but not all that was only added. We found no other assertion weakened.

- Of 913 mutants, one is gone, and 23 have new quotations or tests. The one that is gone left no trace of an expired deletion, which is now right, and its test catches a new mutant. We did not run those 23.
- Four of the 23 name another test than before. Their old tests remain.
- The grace after a failover came back, so the test of its absence and two mutants went. The test that remains has one case more.
- `AnswersTest` now demands the exact marks where it demanded a wait. `NextRowsTest` checks a sketch's range of clocks where it checked a link's row.
- The simulator's checks of copies, moves and expiry look at every generation of shards. `NewVersions` excuses a refusal to drop an output in any program that has ever had the added one.
- No squeeze is weaker. `OrderedRows` is reported to raise a false alarm on seed 27000049. It was not changed, and we did not run that seed.

## Promises in the manual that are weaker

| page | before | now |
| --- | --- | --- |
| references | A reader whose time has no bound goes on, and holds the purge | It is suspended by a fact that reads as of a purged time. Resuming cannot help. No release has references |
| guarantees | A slow machine is the spare within 5 s | Only if a quicker spare is up to date, it is three times and 25 ms slower for 3 s, and in about 5 s or longer |
| guarantees | The loss of a suspended version's rows with every tally disk was a known bug | Its rows come again, but not its totals and changes of states. That part is now a stated exception |
| the list of promises, V6 | Other outputs get 422 | An output may be added |

The known issues have also gained a needless wait just after a change, and several kinds of refusal.
