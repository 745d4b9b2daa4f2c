# Six changed checks are laxer, and one was made strict again

This review is model-made, by a model that wrote none of the changes. From git, it took each test, checker and benchmark file that was modified between 71bfe320d and 4437d791d. No such file was deleted.
It read each line that was lost or changed, after a script had set renamings aside. It did not read most added tests or the new judges of the promise check, and it ran no mutant.
A verdict compares the end with 71bfe320d. [An earlier reading](the-promise-check-and-the-changed-tests-after-resharding.md) covers the first part in more detail.

## Laxer

| check | what can slip through | outcome |
| --- | --- | --- |
| `promises/scenario.py`, `history` | Its allowance rose from 2 s to 5 s, as a side effect of giving `large` the usual one. Scans and closes had 3 s more | **Put back.** One run of 40 s held with 2 s. It had the 13 faults of its load, and no time for an episode |
| `PurgeCampaignTest`, and the test of `PurgeTest` that demanded a suspension | A reader whose time has no bound owed its whole model. Now it owes the rows of a second text, which leaves out late reads as the product does. Those rows are still compared exactly, and must be in the model | Left: it follows [a weaker promise](#promises). Erasure is stricter, since no shape may hold the purge |
| the simulator's `VersionModels`, `NewVersions` and `Cluster` | After a reply that warns of a wide catch-up, a true row of any age may catch up. The judge takes the product's word that it had to be wide, and ignores the look-back that the warning names | Left. A bound needs the oracle's own look-back of the old text. The chain checker allows no everyday change to be wide |
| `promises/judge.py`, suspensions and refusals | "For facts that are gone" is excused once the program's progress is within 10 s of expiry, whatever its own wait, or if no progress was seen. It must once have been suspended on purpose, but may have been resumed since | Left. It needs a retention, and a program that is 20 s behind under the usual 30 s. A forgery shows that one which keeps up is not excused |
| `large`: `real_conditions.py`, `crowd.py`, `clients.py`, `scenario.py` | The tap is on for 3 s in 30, so a leak that is only on the wire, and rare, is likely missed. The last reading gets 300 s in place of 60. No run has a manual clock at 100 depots | Left. Disks and logs are searched whole, the small scenarios tap everything, and the conditions are much harder |
| `CatchUpTest.norDoesASealedRowWaitForAStreamThatOnlyAnotherRuleReads` | It is a `@KnownBug`, and its mutant is gone. After a change, a row waits for a stream that it does not need, against the fourth guarantee | [Open](bugs/a-row-waited-for-another-rules-stream.md). No checker was taught an excuse |

## The others

| file | verdict | why |
| --- | --- | --- |
| `ChangeChecker` | stricter | Each new excuse implies the one that it replaces. Added outputs are judged |
| `VersionChain`, `ChangesAgainstEachAloneTest`, `EverydayChanges`, `MinimaUpToDeadlinesTest` | stricter | More restarts, later scans and added outputs. A known bug now must pass |
| the rest of `CatchUpTest`, `PurgeTest` and `ReferenceCampaignTest`; `ThinLineTest`, `SlidingWindowTest`, `ArrangementTest`, `PackedArraysTest`, `TwinFilesTest`, `ReplaceIT`, `OpenApiIT`, `StoredFleetsIT`, `SizeCommandTest`, `WireTarget` | stricter | More assertions or cases. Two known bugs now must pass |
| `small_limits.txt`, `squeezes.txt`, `bin/long-checks`, `forgeries.py`, `run.py` | stricter | More limits, checks and forgeries. A run that is cut short exits with 2 |
| `WaitsOnExpiredFactsTest` | as strict on rows | A known bug became a demand for a refusal, its time, and the exact rows from then on. The alert that it wanted does not come: the change is put off |
| `AnswersTest` | as strict | It demands the exact marks at once, where it demanded a wait |
| `QuickFailoverTest` | as strict | The exact count of messages is 800, and was 900 |
| `NextRowsTest` | as strict on answers | A sketch must contain the next clock. One that is too wide would pass, and cost only time |
| `faults.test.ts` | as strict | It waits for the console's own first move, and then asserts the page. No limit grew |
| `everyday.cases`, the oracle's `Functions` | as strict | A zone from a table has exact values in place of a refusal. An unknown zone gives no row |
| `OrderedRows` | as strict | It finds a plan by its digest, and excuses no flow of a generation that exists |
| `Copies`, `Moves`, `Expiries`, `Silence`, `SiteLoss`, `Operator`, `Nemesis`, `Priorities`, `Simulation`, `Drills`, `Upgrades`, `VersionShare` | as strict | They cover each generation of shards and added outputs. Their new excuses need one of those, and other seeds draw as before |
| `mutants.txt` | as strict | Of 913, one is gone, since its behaviour is now right. 26 are quoted anew or name another test. Two later ones went with their code |
| `judge_manifests.py` | as strict | Only a mark that was sent can leak, and every call counts, whatever its reply |
| `judge_operations.py`, `history.py`, the rest of `judge.py` | as strict | A seal with no needs takes the model's earliest time. The latest close stands for all of a need |
| `faults.py`, `fleet.py`, the reading in `clients.py` | as strict | Healing still has 90 s, and ends with a look at every node |
| `upgrade_campaign.py` | as strict | It finds the example on another page |
| some 50 tests where a lane became a priority; `EndTest`, `StartTest`, `SplitByTimeTest`, the oracle's `Judge`, `OfficeFleet`, `ReferencePlay`, `QuestionFleet`, `Rollback`, `Turnover`, `SurveyTest`, `FleetJsonTest`, `RowTableTest`, `BusyReaderTest`, `TriggerFilterTest`, `TutorialTest`, `CompleteAlertIT`, `PostgresSinkIT`, `routes.txt`, `FakeWorkers`, `staff.py`, `machines.py`, `machine.c`, and files that only gained tests | mechanical | |

## The benchmark

No change hides a wrong answer: the judge only gained tables, and a refused punctual fact is still counted. Three make a figure easier, so **figures do not compare across them.**

| change | effect |
| --- | --- |
| `Gateway` and `SiteCalls` try a second node after 200 ms, and close with the depot's token | Shorter acknowledgements and fewer late scans under pauses, and shorter waits under `--speed` with a slow machine. [The clients do the same](the-benchmark-calls-a-site-as-its-clients-do.md) |
| `Analysts`, with `--attach-missing` | The alert's wait is that of the first copy, which leaves out a subscriber's new connection after a kill. The default is still 1. A figure must name it |
| `alert_storm.py` spreads its subscribers over four nodes and two shards | Each node serves a quarter of them, where one served all |
| `Gateway` leaves out the first closes on the wall clock; `Http` gives a deploy up to 135 s a try; `CloseSteps` shows no maximum | None on a wait. The first ends refusals of the benchmark's own making |

## Promises

These sentences of [the guarantees](../docs/guarantees.md) and [the limits](../docs/limits.md) are weaker than at eae64049a. None is gone. The design asked for none of them.

| now | before |
| --- | --- |
| **A row that needs an erased customer may be missing.** That is an exception to equality with a single machine, and to honest progress. It needs a retention, and a fact that comes a whole retention after the time of the read | There were no references. The design was to keep a row while a reader can read it, and to refuse a read below the purge. A warning and a count now stand in for that, for the very rule that introduces references |
| After both members reboot, a site takes no facts if two tally nodes are down, or one is and the others have restarted | It took them, and a rolled-back site could lose facts |
| If every tally disk is lost after a suspended program was changed, the new version gives totals and changes of states that the old one may have delivered | No such exception to "no answer is withdrawn" |
| A join can need half of the depots, up to 11, and in one case every tally node. None can join after the last has closed for ever | One sponsor was enough, and readers of a table that listed a stranger waited for every depot |
| A wrong close at most depots under a manual clock can expire facts. A site that is rolled back past what one dead tally node has seen goes on | Both were known bugs, the second in a wider form. They are now exceptions, each with its argument |
| A scanner that waits at a hung node loses that time from its allowance | The limit named only half a second. The behaviour is the same |
| At most 256 shards, and 100,000 lines in a request with an `Idempotency-Key` | Limits of new features |

The nine sentences on what always holds are unchanged. The agreement on `version`, the slow machine and the repeated founding are stronger.

## The product since 4d90356b6

We found no wrong answer in what we read: `Need`, `Needs`, `Gates`, `Bounds`, `JoinSelections`, `KeySweep`, `KeyJoin`, `SiftedInput`, `VersionGate`, `LateReads` and their callers' changes.
We did not read `StateOutputs`, where another check then found a loss, nor the take-over of waits for ticks, `HiddenClocks` or the tally node's scheduling.

| doubt | what settles it |
| --- | --- |
| A merge of needs loses a depot's time | 300,000 random pairs gave the greatest time for each stream and depot, and the canonical form |
| A need in one word wraps around, or takes another's kind | 300,000 random writes and removals read back equal, with times at 2^47 and at both ends, and with more kinds than fit |
| A dropped bound or a selection before a join loses rows | 443 generated programs in the shapes of those two rules kept every promise against the oracle, with 5,605 answers. We did not count in how many each rule applied. A dropped bound can only widen a need |
| A candidate that is searched for once misses a late witness | By reading: the slowest depot has closed its whole wait, under a cut that the arrangements had reached while no search ran. A reference's slowest close is the office's |
| A gate is passed over | By reading: its noted time is never later than its first row's, and its dial never behind its depots |

One wrong guess: 92 programs of a first try crashed. The naive evaluator cannot subtract a date that is written as text, and the product was not at fault.
