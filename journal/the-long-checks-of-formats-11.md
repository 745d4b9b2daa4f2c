# The long checks of formats 11, a first time

All checks are model-written. They ran beside other work, on 32 cores at a load of 70 to 140, most of it of low priority. **None ran on the last commit, and they are not all passed.**
We ran them before the fixes and not after, so that there was time to mend what they found.

## At 1ba85ae45

| check | result |
| --- | --- |
| 10,000 new seeds, 1,000 in each of ten ranges | **60 failed.** [Each is listed](ten-thousand-seeds-of-formats-11.md) |
| `changes`, seed 53: 16,518 chains | **four seeds failed.** 5301786 lost a row, and is fixed. 5300345, 5300184 and 5300009 give a true row too many, and are open |
| `main-job`, `room`, `reshard`, `late-scans`, `no-barrier`, `far-deadlines`, `differential`, `power-cuts`, seed 53 | passed |
| `depot-model` | **failed.** Its model still counted facts once that differ only in an added column. It now counts each, and passed on a later commit |
| `changes-on-fleets` | **failed.** It took the refusal of a longer window for a fault. It now demands that refusal and follows its remedy, and passed on a later commit |
| `promises`, seed 5301 | 27 of its scenarios ended, and **eight broke a promise.** See below |
| `files-expiry`, `pair` and `calm` of `promises`, two more seeds, `forgeries`, `small-limits`, `squeezes` alone, all the mutants, `hundred-depots`, a release | **not run** |

Both failed campaigns had been out of date since the first fixes of formats 11, and nobody had run them.

| scenarios | finding | cause |
| --- | --- | --- |
| `disks`, `secure`, `moves`, `roster-expiry` | an edit to a longer window got 422 | The judge did not know that refusal. It now checks that the program has had shorter windows, and that the time named is the end of one. The first three records pass it |
| `clocks` | a close ahead was not confirmed in 30 s | The product. It waited for programs that kept coming, and is fixed |
| `unusual`, `unusual-expiry`, `unusual-dates` | a replacement is listed twice | The fleet made a version of the same text by itself, in the first two after tally disks were emptied or old. No answer was wrong. **Open,** and the judge is unchanged |
| `roster-expiry` | a question gave a true row from before its start | The row names a second, and the start lay within it. **Open,** and not traced |

## The other scenarios, at b8e7e2e95

With the same seed, `references`, `references-wall`, `late`, `late-wall`, `modules`, `teams`, `reshard` and `planned-stops` broke no promise.
`conditions` gave a module and a program one name, which formats 11 refuses. With two names it broke none. `upgrade` failed in its harness: it replaces one node at a time, and we had given it a build of formats 10.

## The reproductions of known bugs, at 54f24e5c2

All 444 ran once, without their controls, about halfway through the fixes.

| kind | held | broken | no result |
| --- | ---: | ---: | ---: |
| wrong answers | 145 | 0 | 3 |
| losses | 66 | 0 | 0 |
| leaks | 42 | 0 | 0 |
| stalls and needless waits | 143 | 1 | 4 |
| lesser promises | 37 | 2 | 1 |

| script | why |
| --- | --- |
| a silent depot while the lane has no room (N41), broken | It is open |
| the seal of a tuple, and the table in `versions` (M24), broken | Both were fixed later, and hold at b8e7e2e95 |
| an upgraded sum (W61), no result | It lacked the older build. It holds at b8e7e2e95 |
| two snapshots (W63), no result | They wait for a moment in the client's difference, which the office now works out |
| broken-off purges (N65), no result | It takes `purged_through` for a purge that has begun. With `purging_through` it holds |
| each full disk (N65), no result | The node did not notice its full disk, in two runs of three. It held in the other. The script fills the disk once. We took its pause of 12 s out, and saw the same: the node itself then freed 220 MiB, so its disk was not full. With the pause it held |
| a later wave (N62), no result | It expects stand-ins to give their places back |
| PgBouncer (N25) and Kerberos (M20), no result | Those programs were not installed |

## What the trials of the fixes found

Two independent, model-written tests tried the fixes on real processes while they landed. Five fixes had made something worse.

| the fix | what it broke |
| --- | --- |
| a purge is reported by every node | An upgraded fleet with a retention halted at its first expiry. It is mended. No stored fleet's test lets facts expire after the upgrade |
| readers keep their state when the office is lost | A close was taken back if the tally nodes died with the office, so final rows got a second value. That is mended. But readers now stay suspended in two cases where they went on, which is **open** |
| one program bars no table | A table suspended a weekly report, and its open week was lost. It is undone |
| no second total in silence | An ordinary table got 422, although the retention that the deploy had asked for was kept. It is mended |
| one short disk suspends no critical program | Several critical programs that filled the disks together were never stopped. It is undone |

## What they said of the changed checkers

Most were as strict as before. These were not. A model that had written none of them then changed them as follows.

| checker | what it let pass | what it demands now | beside 1ba85ae45 |
| --- | --- | --- | --- |
| the simulator's `Lines` | A deadline that grew with the product's own large messages, with no cap | A line earns at most the time for two copies of the workload's long values for each program | The same in the nine seeds of ten that have no long values. The others have more time, since one row takes 1.3 s on the thinnest line |
| the simulator's `Comparison` | Differing versions for some rows that waited for every depot. It took their need from the answer | Versions differ only if the later one gives the row from facts of its own time while some depot never closes. The oracle and a single engine say that, and no field of the answer does | The guarantee's own words. It then demanded one version for streamed rows too, which [no fleet can give](bugs/m15-an-answer-changed-its-version.md#why-nodes-may-still-differ-for-a-streamed-row) |
| the simulator's `Judge` and `Expiries` | Any suspension of a changed program by a write-off | The run began before the write-off, reads that site's times, and had not saved the site's log as far as it reached at the change (`MissedSites`). `Expiries` excuses only that suspension, also at the successor that a resharding gives such a run. We had missed that at first, and seed 17000003 raised a false alarm | The product then went on without those facts. Every other suspension fails as it did |
| the simulator's `NewVersions` | Any refusal that named a site which is written off | By the oracle, the old or the new text may still wait on a fact of that site's times | That refusal then said "expired", which passed under any retention |
| the simulator's `Priorities` | A run that stayed in its lane by the product's record of what had expired | Also, by the oracle, it may need facts that the retention and the simulator's record of closes let go | It then allowed none to stay, which the manual does |
| `ChangeChecker` | A refusal for any open wait on an expired fact. The product's planner picked the excuse | The oracle's causes of 1ba85ae45, and the remedy must succeed too. So the planner can only make it fail | Stricter. Its leave for a wide catch-up is as it was |
| `ShapeCostsTest` | Its case of witnesses had been moved to a size at which it passed | At five sizes from 250 to 66,000 scans, no step is a cliff, and the work for each scan has stopped rising | The case is newer. See below |
| the promise check of reshardings | A 409 for a reader of all history under a retention | A fact may have expired | |

**What is still taken from the product.** The single engine is the product's, as it is wherever the oracle cannot read a wait off the rules. `MissedSites` reads a twin's saved positions from its disk, as `Expiries` does.

**The product is linear there, but only from some thousands of scans of one parcel on.** These are the steps for each scan in `eval`, where they rise most. Five times the work for four times the scans does not hold at every size.

| scans | 259 | 1,039 | 4,163 | 16,630 | 66,527 | 266,263 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `bottom(3)` with witnesses | 103 | 172 | 206 | 218 | 254 | 270 |
| "the next scan" with witnesses | 71 | 77 | 100 | 150 | 167 | 164 |
| a read of a state that each scan replaces | 51 | 111 | 204 | 309 | 337 | 340 |

The stricter `Comparison` forbids one case that the product has: a row after a change that has waited for every depot only up to a time before it. `NodesAgreeTest` pins that. To hold such a row back would make it wait for closes that it does not need.

| other changed tests | verdict |
| --- | --- |
| `ReportChanges` | As strict. The older shapes draw as they did. Two of the ten new ones get no lateness, since they would take a minute to plan |
| `LikelySlipsTest` | Stricter. Two known bugs are now demanded |
| `QuestionsOfAddedStreamsTest` | As strict, with one more test |
| `JoinQuorumTest` | As strict. Its old rule was changed so that the row still waits at the gate, and no assertion was |
| `StoredFleetsIT` | Laxer in one case. Before it reshards 9/expired-facts, it demands the refusal and deletes two readers of all history, so their later answers are checked only in the run with no resharding. Its new check of expiry is stricter |

A model that had written none of the last changes then read these. It changed no checker.

| changed test or checker | verdict |
| --- | --- |
| `PrivateWireTest` | As strict. It leaves out the digest's 8 bytes as before, and compares the newest clocks too |
| `Judge.catchesUpOnALostSite` | Laxer. It excuses a suspension for a lost plan if any catch-up of that program, at any time, has read a site that is written off. It does not ask which run is suspended. Every tally disk may have been lost, and it must end before the fleet is idle, as before |
| `MissedSites` | Stricter than what it replaced. It does not ask whether the program can read that site, so seeds would miss a needless suspension of one that names other depots. It excuses one until every twin has saved the site's log, and after any later loss of disks |
| `Cluster.lastLostClock` | Laxer. It counts the newest fact that was sent to the lost site, in any stream, even if it was refused or never left the site. The product counts only what it heard, in streams that are read. It widens each excuse that asks `readsWrittenOffFacts`, so only `ChangesBesideALostSiteTest` would notice a needless refusal there |
| `QuestionFleet` | As strict. It plans for the catalog's generation, which is the founding one in every test with no resharding |
| `TablesThatMoveTotalsTest` | Stricter: `alsoIfThoseComeFirst` has 15 tables where it had 11, and the rest is new |
| the oracle's `CatchUpTest` | As strict. The alert's status is now edited in an equation, which is the harder form. It replaced the edit in the atom, which that test no longer has |
| `LostCatchUpTest` | New. It demands at least one suspension, and the true reason in each |
| `AnswersFillDiskTest.itIsIfAnotherNodeIsShortToo` | Stricter: the program must be stopped beside 1,000 MiB, where it was beside 100 |
| the mutant of a union's blank column | Laxer. It now breaks `Supply` and `FilterSet` together, so no mutant shows that a test guards either alone |
| the mutant of a node that is whole with no twin | Laxer. Its second edit has a mutant of its own, but its first survived alone, and no mutant shows that a test guards `wasGood` there |
| the mutant of a lost office's closes | Laxer in form. Its second edit is also a mutant by itself, with the same test. So it would be caught without its first edit, and no longer shows that anything guards that line |
