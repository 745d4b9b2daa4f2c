# The promise check of formats 10 found no loss and no wrong answer, and did not pass

These checks are model-written, from the manual alone, by a model that wrote none of the product. The last runs are of 2a58139b0.
They shared 32 cores with other checks, at a load of 100 to 290, and the host took up to 47% of the time. So the timings below say little about the product.

**What was asked for and not done.** Three new seeds were to break no promise. One seed ran, with the few runs of others that the table shows, and it broke three lesser promises, and missed a deadline in four scenarios.
A seed takes about 370 core-minutes. The run of 100 depots was made once, and has findings.

## What the check gained

| new | how it is judged |
| --- | --- |
| References: dated rows, undated lines, snapshots, deletions and the purge, with five readers as of a time | Rows, needs and marks come from a model of the acknowledged calls. Only the times of undated lines and later snapshots are taken from the office |
| Resharding up and down as faults begin, with cancelling | All other judges go on, and it must end at the confirmed number |
| A state as an output, `current`, `as_of`, `partial` and `health?for=ingest` | against the stored facts |
| `large` under real conditions and five times the rate | The rate is in a stream of its own, whose scans are known by their numbers. A model of 300 programs over millions of facts would take hours in Python. So 3 to 24 programs read the full rate, and the others about 550 facts a second |

The list has 205 promises, of which 26 are new. It marks those for which there is no check.

## The product's findings

| promise | run | finding | now |
| --- | --- | --- | --- |
| P8, R2 | `disks-expiry` 8101 | A table came 4 s after a resume, and suspended the reader "for facts that are gone". Its warning names the look-back from the version's beginning, 111002. The progress was at 140249 or later, and facts had expired through 129375. The next table revived it, and no row was lost | open |
| G7 | `references-wall` 8101 | A resharding called a reader `blocked`, since "its rules look back without a bound", and told the operator to replace or remove it. Its look-back is 0, but its lane lagged by more than the retention. It moved 10 s later | open |
| P4 | `modules` 8101 | A deploy timed out, its module changed, and the same call at another node got 409. The first try had taken effect, with the older module. One after the other, the same calls give 200, so we take it that the two overlapped | open |
| H1, H5 | `files-expiry` 8101 | A tally node with an old disk was whole after 96 s, where 90 are allowed. At a load of 250, the checkpoint of its background lane took 46 s | slow, and not stuck |
| H1, H5 | `unusual-expiry` 8101 | Two tally nodes were not whole 90 s after one was emptied. Both were syncing or catching up in the background lane, and were whole at the next look | the same |
| H1 | `planned-stops` 8101 | After a tally node's restart, the three were not all whole for 90 s, while the check kept suspending programs. They served, and the run went on | the same |
| F8 | `races-wall` 8101 | A new depot's node left one call unanswered for 8 s, a few seconds after its first start | the same |
| A13 | `reshard` 4, at 4d90356b6 | A table at 10750 made a true row catch up that was final at 10249, before the program's start of 10250 | open |
| P6, P7 | `dates` 7101, at 4d90356b6 | After one scan dated 72 years ahead, a resume of a state's reader got 409 for an answer that it had never given | fixed |

## A hundred depots

`large` with seed 8101 had 100 depots and one that joined, with three nodes each, an office, four tally nodes, TLS, lines of 20 to 40 ms, two thin lines, 15 slow machines, and a pause each minute.
In 15 minutes it took 8.5 million scans at 9,260 a second, and had 11 episodes of nodes killed, paused, cut off and emptied. The shards went from 2 to 4, towards 3 and back, and to 2.
It took 38 minutes and 229 core-minutes. Its record has 9.7 million answers in 3.5 GB, and was judged in three parts, by program.

**No acknowledged fact was lost, and no answer that was read was false, early, doubled or wrongly labeled. No progress came without its answers.** These findings stand:

| promise | finding | cause |
| --- | --- | --- |
| H1, H5 | Twice the fleet had not healed after 90 s. It took 181 s and 105 s | A tally node had been killed, with its disk whole. It then copied answers seven or eight times, from each peer in turn, and gave 503 meanwhile. In the first, a site also waited for the catalog to change its pair |
| H1 | Seven deploys got no reply in 180 s of tries, and five of them took effect | Each try gave up after 8 s. It was while all tally nodes restarted during a resharding, and 104 deploys passed in the next minute. We did not find what they waited for |
| P1, P4 | The nodes list a program that was not confirmed | It is one of those five, and the judge expects such a program only among the others. No fault of the product |
| B3, B7 | No answer of another depot came during 30 s of one depot's silence | **Undecided.** Both subscribers were ten minutes behind, and still reading old answers |
| B8, H2 | 29 subscribers did not reach the last close in time | **Undecided for the streams.** They were still reading, at 200 to 500 answers a second each. The last page of `/rows` of each of those programs was past that close, and lacked no row |

One Python process has all the clients, and cannot keep up on a full machine. A reader that reconnects every 2 s can also be sent the same answers for minutes, since its cursor may go back to the last progress. The next such run needs its readers in processes of their own, and the machine to itself.
Acknowledgements took 1 to 10 s at the median, so 1.08 million scans came late, which raised far more alerts than were planned.

## Checks that were wrong

| run | what it took for a fault | now |
| --- | --- | --- |
| `write-off` 7101 | A seal no longer names a depot that has not joined, so 332 rows looked late | It takes the model's time for a seal with no needs |
| `columns` 7101 | Compressed bytes in the tap spelled three marks that nobody had sent | Only marks that were sent count |
| `roster-expiry` 7101 | A table reworded the reason of a program that the check had suspended until its look-back expired | Accepted only for such a program. It did not excuse the finding of `disks-expiry` |
| `connectors` 8101 | `held` lacked rows for scans that still lay in Kafka | Not demanded beyond that depot's close |
| `roster-expiry` 8101 | After `expired`, it demanded rows that a version had been free to give before that time, as a catch-up or past a suspension | Those are not demanded |
| `references` 1, `references-wall` 2 and 4, `large` 3 | The new checks' own: a program that the manual forbids, lines purged before their audit, runs that the manual says cannot move, an office that keeps its log during a resharding, and subscribers that read line by line | Mended |

The records of the first five were judged again, and then held. The two changes after seed 8101 have not been checked by anybody else.

## Every run

| commit | seed | held | had findings |
| --- | --- | --- | --- |
| 4d90356b6 | 7101 | `wall`, `disks`, `restores`, `secure`, `history`, `limits`, `unusual`, `races`, `clocks`, `planned-stops`, `files`, `late`, `teams`, `conditions`, `modules`, `races-disks`, `disks-expiry`, `unusual-dates`, `moves`, `connectors`, and a short `columns` to look at its tap | `dates`: the product. `write-off`, `columns`, `roster-expiry`: the check. `connectors` twice before that: our build lacked its files |
| 4d90356b6 | 1 to 5 | `references` 2, `references-wall` 5 | `reshard` 4: the product. `references` 1, `references-wall` 2 and 4, and `large` 3 with 12 depots, twice: the check |
| 2a58139b0 | 8101 | `restores`, `reshard`, `references`, `secure`, `disks`, `clocks`, `files`, `races`, `columns`, `unusual-dates`, `unusual`, `races-disks`, `starts`, `limits`, `moves`, `calm`, `late`, `retention`, `dates`, `history`, `write-off`, `conditions`, `roster`, `memory`, `teams`, `wall`, `versions`, `no-handover`, `late-wall`, `upgrade` | `references-wall`: the product. `connectors`: the check. `roster-expiry`: the check. `disks-expiry`: the product. `modules`: the product. `files-expiry`: slow healing, which ended its faults after one episode. `races-wall`: a slow reply. `unusual-expiry`: slow healing, likewise. `planned-stops`: slow healing. `large`: see above |
| 2a58139b0 | 8102 | `reshard`, `references` |  |
| 2a58139b0 | 8103 | `reshard` |  |

Seed 8101 has all 37 default scenarios. No other scenario of seeds 8102 and 8103 was run, nor was `pair`. `upgrade` went from that build to itself.

## Forgeries

Of the 300 forgeries, 296 were tried on the records of seed 8101, and 291 were caught. All 44 new ones were caught: 40 there, and the four of `large` on its run with 12 depots, at 4d90356b6.

| the other five | why |
| --- | --- |
| Missed: an answer about late facts is from before the start | It moved the start to 20 s, and the first answer was of 31 s. It now goes by that answer, and is caught |
| Missed: a version that takes nothing over loses its own answers | It changed nothing, since no replacement with `handover=false` was confirmed in that run. **So `no-handover` held without meeting its subject** |
| One of `held`, and two of modules | Their records had nothing to forge. The two of modules were caught on seed 7101 |

On the records of 4d90356b6, another try caught 144 forgeries before one made the judge itself fail, on a version that is not listed. That is mended.

## Not exercised at 2a58139b0

119 of the 205 promises were exercised. The 86 that have no check were not: F17 F18 F19 F20 F21 F22 F23 F24 F25 A16 H11 L4 L5 L6 L7 L8 L9 L10 L11 L12 P11 P12 P13 P14 V6 V7 V8 D4 D5 M3 M4 Q5 Q6 E6 E7 W6 W7 W8 R5 S12 S13 S14 S15 S16 T5 T6 T7 C7 C8 C9 C10 C11 C12 C13 C14 C15 C20 C16 C17 C18 C19 U1 U2 U3 U4 U5 U6 N1 N2 N3 N4 N5 O1 O2 O3 O4 O5 O6 O7 O8 O9 O10 O11 O12 O13 O14.

## Promises that are weaker than at eae64049a

| in the guarantees | before |
| --- | --- |
| After both members of a site reboot, it takes no facts while two tally nodes are down, or one is and all others have restarted | It took facts, and could not tell a rollback |
| If every tally node loses its disk after a suspended program was changed, the new version gives the totals that the old one had given past its progress | no exception |
| Under a manual clock, facts can expire early if most depots get the same wrong close | no exception |
| A row that needs an erased customer may be missing | There were no references |
