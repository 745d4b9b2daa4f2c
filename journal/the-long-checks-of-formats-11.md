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
| each full disk (N65), no result | The node did not notice its full disk, in two runs of three. It held in the other. **Not traced** |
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

Most are as strict as before. These are not, and are still so:

| checker | what it lets pass |
| --- | --- |
| the simulator's `Lines` | Its deadline grows with the product's own large messages, with no cap. Data that is sent again in other batches earns time |
| the simulator's `Comparison` | Differing versions for some rows that waited for every depot. It takes their need from the product |
| the simulator's `Judge` and `Expiries` | A suspension by a write-off, without asking whether the site was silent at the change |
| the simulator's `NewVersions` and `Priorities` | Any refusal that names a site which is written off, and a run that stays by the product's own record of what has expired |
| `ShapeCostsTest` | Its new case of witnesses failed at 600 journeys, where the work grows 5.5 times for a limit of 5. It now has 1,600, and still catches quadratic work |
| `ChangeChecker` | A refusal for any open wait on an expired fact, and the wide catch-up. It asks the product's planner which excuse applies |
| the promise check of reshardings | A 409 for a reader of all history under a retention, without a look at whether a fact had expired |
