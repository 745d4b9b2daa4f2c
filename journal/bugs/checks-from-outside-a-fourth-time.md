# The checks from outside, a fourth time

A model that wrote none of the product's code made the promise check stricter about tables before a start, extended it, and ran it. Two fleets ran at a time, with a load of 40 to 150 on 32 cores. Every run is listed.
[The earlier runs](checks-from-outside-a-third-time.md) have an entry of their own.

## What they found

No fact was lost, no answer was false or missing, and nothing left a depot that no program needed. Both findings were known bugs.

| finding | state |
| --- | --- |
| After two tables within one window, programs and questions gave rows that were final before their `start` (A13). The check had accepted these | [fixed](rows-from-before-a-start-came-again-after-two-tables.md) for the rule that the check runs. A program traced each row of seeds 1006, 1008 and 1009 to that bug |
| After a restart of all nodes, a twin was not `whole` for 90 s, while a program changed every 1.5 s (H1, H3, H5). It was whole at the next look, 12 s after the changes stopped | [fixed](steady-changes-kept-a-twin-from-being-whole.md). That this was its first cause follows from the timing and from reading |

## What the check had let pass

| it accepted | now |
| --- | --- |
| The loss of rows that a replacement with `handover=false`, at the program's very start, must hand to a later table | they are owed |
| A row that a table in between had given, or taken over and given, before the start. It even demanded some | it is a finding, for a program and for a question |
| A handed-over row under a version that had ended before the row's time | only the version of that time may give it |
| A hand-over from a version that had ended before the row arose | it counts for nothing |

The only demand that is dropped is that for the rows which are now forbidden. `test_starts.py` has nine tests of model-written records, true and forged. Six fail with the check as it was. The self-test runs them first.

**A second reader found the check as strict as before**, and stricter where the table says so. Each change narrows the rows that may come or widens those that are owed, but for the one demand that is dropped.
Both forms of the check also judged 16,816 records of one parcel, drawn from 2,500 cases with two to five tables, a start, and sometimes a question or `handover=false`. No row passed that had been a finding, and 266 rows and 11 silences became findings.
Thirteen silences that had been findings now pass, and in each the row is now forbidden under every version. Each case still had an outcome that passes.
By reading, in a run with an older build such a row is not owed, and may still be allowed as one from before the start.

Two scenarios are new.

- `starts` puts tables that shorten a wait twice, starts programs and questions between and after them, and replaces a program at its start, while tally nodes fail. The other scenarios met none of this by chance.
- `columns` checks the rest of B6. Every value of one stream is unique. The traffic between sites, the logs and the tally nodes' disks may hold no column that is only tested or counted, no fact that no rule selects, none from before a program's start, and none that was sent well after its removal. The search must find what has to leave, and the programs must give their rows. It covers four programs, with `local_work=depots`.

There are ten new forgeries of real records, and each was caught. So were five older ones, of hand-overs, starts and a false alert. Three of the fifteen found nothing to forge in the first record that they were given. The other older ones were not run again.

## The runs

| build | scenario and seed | result |
| --- | --- | --- |
| 2643a939 | `unusual` 981, `no-handover` 982, `versions` 983, `moves` 984, `columns` 1007 | no finding |
| 2643a939 | for 60 s and not 100, to save time: `restores` 985, `roster` 986, `disks` 987, `connectors` 988, `clocks` 989, `secure` 990, `write-off` 991, `retention` 992, `unusual-expiry` 993, `races-wall` 994, `disks-expiry` 995, `roster-expiry` 996, `unusual-dates` 997, `wall` 998, `memory` 999, `dates` 1000, `history` 1001, `limits` 1002, `races` 1003, `races-disks` 1004, `upgrade` from 08e68a77 1005 | no finding |
| 2643a939 | `starts` 1006, 1008 | **failed:** 11 and 40 rows from before a start |
| 894917e2 | `starts` 1009, for 80 s | **failed:** 46 such rows |
| 7dbc951e, with the fix | `starts` 1008 | no finding |
| 2643a939 | `versions`, `wall` and `memory` 981, with the check as first written for 08e68a77 | no finding |
| 2643a939 | `retention` 981, with that first check | **failed:** the twin that was not `whole` |
| 894917e2, with the fix | `retention` 981, with that first check | **failed:** 34 rows that were handed over. The fleet always healed |

Every promise was exercised in some run. `large`, `pair` and `calm` were not run.
The load made the runs thin: `versions` had 8 replacements and 2 tables, and `no-handover` had 7 and 1.

## The rows that the first check reports

That check knows no [hand-overs](w3-a-shorter-window-lost-alerts.md). Its four runs at 2643a939 reported no row, and had only 52 replacements.
A program has now gone through the 34 rows of its run at 894917e2, and all 161 of its earlier runs, `retention` 976 and `wall` 977, with that check's own model. **Each was handed over by a replaced version.**
Its own version derives it before beginning, an earlier one makes it final within the later one's time, and no earlier one had it in its own time. It came under one version, with the needs of both, and after those closes.
The program told two forged rows from these.

## Faults of the checks

| the check | now |
| --- | --- |
| The new rule called 7 more rows of `starts` 1008 final before the start, by a table that had ended before their scans | [such a table counts for nothing](#what-the-check-had-let-pass). The ten runs that had begun by then, and `moves` 980, were judged again, with no other change |
| In `starts` 1006 the fleet was so slow that tables came too late and got 409 | the scanners wait while an episode makes its changes |

## The changed tests, read a second time

A model that wrote none of the changes read every Java test that lost a line between 2643a939 and 9be22842. None is weaker, and no test that passed has become a known bug.

| test | what changed | verdict |
| --- | --- | --- |
| `StalledProgramBoundTest` | the former known bug's new version keeps the program's output | as strict. Another output is always refused, so the old form could never pass. New cases pin the bound from below |
| `NodeThatIsBehindIT` | a node that ends a reading must now say that it has reached the first one's summary | stricter. An equal count alone was the bug, and a new case demands a warning for it |
| `StartAfterManyTablesTest` | the former known bug counts the plan's negations, and no longer its earlier tables | another measure, under the same limit: it shows that the rules are not copied, but not that the plan stays the same size. It now checks the answer too |
| `NewSiteTest` | one more case | stricter. Its known bug is unchanged |
| `RestoredSiteTest` | three known bugs must pass, and two cases also demand that the log rests | stricter, with the same timing. The new known bug is a new case |
| `KafkaReplicasIT` | a third record, from a producer that is not idempotent, must arrive | stricter |
| `OldDiskAfterRestoreTest` | `aRestoredLogGoesOnInANewEpoch` has a case of its own | as strict. The case that it called still runs with its parameters |
| `CutOffPagesIT`, `QuestionsAcrossTablesTest`, `StoreWitnessTest`, `SinksTest` | more assertions, and fewer marks on old cases | stricter |

## Two changes to the simulator's checks, read a second time

A model that wrote neither change read both, with their callers.

**`OldMachines` at fdca40f2 is as strict about data.** The one outcome that it newly allows is a leader whose disk has the whole committed log, by its digest. A commit on top of an older log still breaks "a depot's log has one history", and every machine must still serve in the end.
It does not ask where the missing entries came from. One count is looser: "sites on old machines" now includes a site that caught up, so `DrillsTest` could pass although no site had stopped and got its newer disks. Counting only those that got them would mend that.

**`VersionModels` at 3fa3308f accepts less than at 2643a939,** and drops only the demand for rows that were final at the start. It demands more than at f5929b0c, but **is looser than that form in one corner.**
If the waiting table derives a row by the start and again after it, the row is accepted even if the second derivation rests on a fact from after that table's end, which is never handed over.
A trial test showed it: scans at 1 and 32, a window that goes from 20 to 5 at 30, and a version from 40 to 60. The row was final at 21 and at 37, and is accepted.
The mend is to accept it only if the waiting table gives it after the start from the facts up to its own end. In a trial that refused the row, and the other cases of `VersionModelsTest` passed. No campaign was run with it.
A true second derivation under such a table is accepted and not demanded, so its loss would be missed, as in both earlier forms.

Both mends have since been made as that reader wrote them, and the trial test is now `butNotFromAFactAfterThatTablesEnd`.

## After the last fixes

A model that wrote none of the product's code ran the promise check again, unchanged, with its default durations and new seeds. Three fleets ran at a time, with a load of 38 to 203 on 32 cores. Every run is listed, and none was repeated.
No run found a lost fact, and the present check found no false or missing answer.

| build | scenario and seed | result |
| --- | --- | --- |
| 735d665b, before the last fixes | `restores` 1021, `moves` 1022, `connectors` 1023, `disks` 1024, `upgrade` from 08e68a77 1025, `roster` 1026, `disks-expiry` 1027, `races-disks` 1028 | no finding |
| 735d665b | `roster-expiry` 1029 | **failed:** no node took the place of a dead twin within 90 s (H4) |
| 9fbc1e40 | `starts` 1030, `versions` 1031, `unusual` 1032, `write-off` 1033, `no-handover` 1035, `clocks` 1036, `restores` 1037, `retention` 1038, `unusual-expiry` 1039, `secure` 1040, `columns` 1041 | no finding |
| 9fbc1e40 | `versions`, `retention`, `wall` and `memory` 1034, with the check as first written for 08e68a77 | **failed:** 46, 38, 28 and 165 rows. [The same program as before](#the-rows-that-the-first-check-reports) found that a replaced version had handed over each. There was no other finding |

**The dead twin.** The shard ran on t1 and t2, and t0 was free. t2 was killed. 16 s later, before t0 would have stood in, one of the check's random moves put the shard on t0 and the dead t2.
That move could not end without t2, so t1 stayed `leaving`, and `Understudy` offers no node that still has the shard. Both live nodes ran it, and `progress` went on. The move ended once t2 was back.
H4 speaks of a free node, and none was left, but the check demands a replacement all the same. Neither the product nor the check was changed for these runs, so **the scenarios `roster` and `roster-expiry` can fail so again.**
A script made just that kill and that move, without load, once for each build. At 9fbc1e40 and at 08e68a77 the dead node was still a twin after 45 s. Without the move, at 9fbc1e40, it was replaced after 21 s.

**Not run,** for lack of time: `wall`, `memory`, `dates`, `history`, `limits`, `races`, `races-wall`, `unusual-dates`, `large`, `pair`, `calm` and the self-test of the present check.
Of the scenarios at 735d665b, only `restores` ran again at 9fbc1e40. A later change to the Kafka source's `LeaderLogs` is in no run.

**Not exercised:** S4 in any run of the present check, and at 9fbc1e40 also C1 to C4, C6, H7, H8 and H10.
