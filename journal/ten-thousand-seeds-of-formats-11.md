# Ten thousand seeds of formats 11

New seeds were run at 1ba85ae45, 1,000 in each of ten ranges. **60 of the 10,000 failed,** and none in the range from 530000. None of those that were traced showed a lost fact or a false row.

Any change to the nodes' messages makes every seed play differently, so a seed that passes on a later commit proves little. Where the table says *replayed*, the change was applied to 1ba85ae45, and the seed then passed to its end. A change to the product was switched on at the moment of healing.

| seeds | the alarm | the cause | what became of it |
| --- | --- | --- | --- |
| 50530718, 50530120 | a silent depot delays other answers; a restore never ends | product: [repeats kept a thin line full](bugs/repeated-requests-kept-a-thin-line-full.md) | fixed, replayed |
| 1530404, 8530004, 8530040, 8530224, 8530817, 8530885, 8530933 | a needless wait | product: [a row waited for another rule's stream](bugs/a-row-waited-for-another-rules-stream.md) | fixed |
| 1530876 | an edit to longer windows is refused | product: [the fleet chose a time by one version's windows](bugs/rows-caught-up-that-nobody-waited-on.md) | fixed |
| 8530730, 8530960, 20530149, 50530002, 50530488, 67530255 | the same | probably the same, or its second form, which later seeds showed | not replayed |
| 10530056, 60530898, 67530094 | an edit is refused for "expired" facts, with no retention | product: they were written off, and the refusal named the wrong cause | it names the site now. Not replayed |
| 1530246, 67530304, 67530550, 900530530 | nodes differ in a row's `version` | judge: the guarantees allow that for a streamed row | [judge mended](bugs/rows-caught-up-that-nobody-waited-on.md) |
| 7530907, 8530374, 20530190 | the same | probably the same | not replayed |
| 10530146, 60530995, 67530085 | an answer expires before its time | judge: [a gap ends 1 ms after a version's start](bugs/two-false-alarms-about-lost-sites.md) | judge mended. The last two were replayed |
| 10530857, 20530234 | a restore never ends | harness: [its operator never began](bugs/two-false-alarms-about-lost-sites.md) | mended. The second was replayed |
| 20530634 | the same | harness: the restored member had heard of a longer log, and rightly stopped before it asked the fleet. Its health said so, but the operator looked only at the catalog | the operator reads health too, and still fails the seed if the backup was whole. Replayed |
| 50530127, 50530269, 50530999 | a close ahead never ends | judge: rows of 40 KB kept a line of 256 kbit/s full for minutes | see below. Replayed |
| 50530293, 50530660, 50530684, 50530934, 50530958 | a needless wait | the same, in one direction or the other | see below. Replayed |
| 7530924 | a change of priority leaves a run behind | judge: once facts are gone a program moves as a new version, and the old one ends in its lane | allowed only for an earlier version whose facts are gone. Replayed |
| 67530282 | an edit is refused after a write-off | judge: the program had given no `since`, so it had accepted no loss, and the runbook says 422 | the judge goes by that `since`. Replayed |
| 1530057 | nodes differ in a row's `version` | product: a suspended version's row, at a joining node | **open**, a known issue |
| 20530395, 20530469, 60530136 | still running after 120 s | product: catch-ups take seconds to plan | **open** |
| 10530206, 67530543, 67530656 | the same | probably the same | **open**, not replayed |
| 67530517, 67530742, 900530752 | a program is suspended, "since another version of Tallymark planned it" | In the first, every tally disk was lost during a catch-up. Depots keep only a plan's digest. A node plans a catch-up again from the program's history, but in 900530752 a site that it reads had been written off, so that was refused. The first has a write-off too. 67530742 is another fault: a plain run in a resharded fleet was planned again with another digest, which was not traced | [The reason is true now](bugs/a-lost-plan-was-blamed-on-another-build.md). 67530742 is **open.** With that one alarm ignored, all three pass to their ends |
| 67530545 | a resharding does not move three runs | After a write-off and old tally disks they went on from times that no depot had closed yet, in the midst of changes of priority | **open.** It is not known whether a further close ends it |
| 900530364 | an edit never succeeds | product: [a restarted node waited for the close of a lost site](bugs/a-restarted-node-waited-for-a-lost-sites-close.md) | fixed, replayed |
| 7530660, 7530944, 8530074, 8530116, 8530697, 8530803 | a version gives a row of another's time | true rows that caught up, and that nobody had waited on | [some forms were fixed, and some are left](bugs/rows-caught-up-that-nobody-waited-on.md). Not replayed |

## The simulator's patience on thin lines

It allowed a fixed time for everything, although a row of 40 KB takes 1.3 s on its thinnest line, for each twin and lane. More patience for all would have hidden the first row of the table, which looked just the same.
So its clock now stands still only for as long as the busiest line needs for the **first copy** of each message of 2 KB or more. Repeats and short requests earn nothing, and seeds with no lines play as before. That had no cap at first. A line now earns at most the time for two copies of the workload's long values for each program, so nine seeds in ten earn none.
What told the two apart was a count of each line's bytes by topic and direction.

## What later seeds showed

- Seed 362 crashed the planner. [A read at a tick](bugs/a-read-at-a-tick-was-refused.md) was given a wait for a depot that only its braces name, if the count's result was unused. Such a rule is refused again, as `tick-without-need`.
- Seeds 10540280 and 20540074 failed at 54f24e5c2, and are open. In the first, a program with another build's plan reads only a written-off site, and the simulator never removes it.

## Seeds with the stricter judges

About 550 new seeds ran beside the last fixes, on five busy cores. None failed by one of the [stricter judges](the-long-checks-of-formats-11.md#what-they-said-of-the-changed-checkers). The seeds marked * had `-Dtallymark.replacing=100`. Those that were picked for their long values were about 60.

| seed | the alarm | the cause | what became of it |
| --- | --- | --- | --- |
| 50610258 | a delivered row is missing at a node | product: [rows past a suspension stayed at some nodes](bugs/rows-past-a-suspension-stayed-at-some-nodes.md) | **open**, a known issue |
| 950000010 | a tally node is never whole again | product: after a write-off, a reader moved to a newer arrangement that had none of the lost site's log. At each start its twin then took the run for one that was changed while the site was silent, suspended it, and copied its partner | fixed: a twin asks that once for each write-off |
| 8620054* | a needless wait | Probably the known wait for the other streams just after a change: the row shows the change's own time | **open** |
| 50610174 | a needless wait | A preview of held rows put 1 MB of tokens on a line of 256 kbit/s, and the site changed its owner. The judge began before that had crossed. It fails with no cap on the lines' time too | **open** |
| 1620053* | a program is suspended for its work | A changed program took 4,000 million steps | **open**, not traced |

700 more ran at cc9562e6d, from 7630000, 10630000, 17630000 and 27630000, and all passed.
