# The last checks of formats 11

All checks are model-written, and ran on cfe4bbc13, the last commit that changes the product. **They are not complete, and they are not all passed.**

We had 42 minutes for about 80 minutes of the whole machine, and began too much at once. Each kind had its own cores, but the load passed 300, and those cores were full. So again a wait that ran out does not tell slow from never.
Half as much would have told more. [The first time](the-long-checks-of-formats-11.md) has the verdicts on the changed checkers.

| check | result |
| --- | --- |
| `bin/test` in a fresh clone | passed |
| `bin/tallymark demo` in a fresh clone | passed |
| a release, unpacked elsewhere and run with no JDK named | The main job over 7,479 scans from a CSV file gave the 2,753 alerts of a model in Python |
| `main-job`, `room`, `late-scans`, `no-barrier`, `far-deadlines`, `differential`, `small-limits`, `power-cuts`, `depot-model`, `changes-on-fleets`, `overloads`, seed 64 | passed |
| `reshard`, seed 64 | **failed:** one alert came 1,548 ms late, for a limit of 1,000, on the fullest cores. It passed a second time, on quieter cores |
| `promises`, seed 6401 | 31 of 37 scenarios broke no promise, and **six did** |
| `forgeries` | 122 of 123 were caught on those records, and **one was missed** |
| new seeds | **5 of 2,500 failed** |
| the reproductions | 344 of 444 ran, without their controls: 330 held, **3 were broken,** and 11 gave no result |
| `hundred-depots` | **cut short,** and not judged |
| two more seeds of `promises`, 7,500 more seeds, `changes`, `squeezes` alone, all the mutants | **not run** |

On earlier commits of the same day, 569 changed mutants ran at df28804ea. Three survived: two behind a second guard, which they now break too, and one until its rule was rewritten. 220 that have changed since are unrun.
Other forgeries ran on a commit of that hour: 101 were caught, and two scenarios gave no record. 2,420 chains passed at 329585c4d, and the naive evaluator then ran out of heap on one of seed 6100000, so that run did not end.

## The promise check

108 promises held, 11 were broken, and 86 were not exercised. No judge was changed afterwards.

| scenarios | finding | cause |
| --- | --- | --- |
| `unusual`, `unusual-dates`, `unusual-expiry` | a replacement is listed twice | The product, and a known issue. It is always a program of tables alone, whose catch-up must start again and cannot be planned again |
| `planned-stops` | nodes differ in the `version` of six rows of `not_received` | **Not traced** |
| `write-off` | a program is suspended, and stays so | Its priority was changed a second before the write-off, while that site was cut off. G5 says that it is then suspended, and P8 and the judge do not |
| `files-expiry` | progress came without the row of one parcel | By our reading the judge's. An edit's row needed a pickup at 52,000, and the reply had warned that facts before 52,501 were gone. Nine parcels like it were rightly not demanded. This one had a later scan that the old rules matched |

The forgery that was missed is "a version that takes nothing over loses its own answers". We did not look at why.

The row from before a question's start, which seed 5301 had shown, is traced. A later scan of the same second gives it too, so it was owed. A table 1 ms after the start had only marked it `catch_up`.

## The seeds

500 ran from each of 640000, 1640000, 7640000, 8640000 and 10640000. All that failed add an output, and **none is traced.**

| seeds | the alarm |
| --- | --- |
| 8640101, 8640383 | nodes differ in a row's `version` |
| 8640204, 8640480 | a call of the operator never succeeds |
| 8640352 | an edit is refused as too complex to plan |

## The reproductions

| kind | held | broken | no result |
| --- | ---: | ---: | ---: |
| wrong answers | 138 | 0 | 1 |
| losses | 57 | 2 | 2 |
| leaks | 33 | 0 | 1 |
| stalls and needless waits | 90 | 1 | 7 |
| lesser promises | 12 | 0 | 0 |

| script | why |
| --- | --- |
| a silent depot while the lane has no room (N41), broken | It is open |
| a purge spoils the office's backup (D39), broken | It broke again on this build and on 626e737b5, and then held twice. In those two runs a later purge was still under way 15 s after the first was reported, so we take it for the known window during a purge. In one, `purged_through` also went from its first value back to none |
| an office that loses both disks (D39), broken | Its commands timed out. It held on quieter cores |
| an unclean election (D37), no result | The broker did not have its topic. It held on quieter cores |
| a backdated tombstone (D38), no result twice | The reader never reached the office's close. It then held twice. Probably that close came during the first load, which drops it |
| two of N53, one of N55 and one of X25, no result | They passed their limit of 400 s. **So the overloads of N53 and N55 are shown only by `overloads`** |
| W63, two of N65, N62 and N25, no result | As the first time |

## A hundred depots

Its readers now have [processes of their own](../lab/checks/promises/readers.py), and took a quarter of a core. But its 12 cores were full, two thirds of them with the depots' 300 nodes.
It healed within a minute after each of eight episodes. After all tally nodes were killed during a resharding, eight nodes were unwell 129 s later, and a critical program's progress stood still for six minutes, beside a thin line that was full. 16 calls ran out of patience, six deploys among them.
We ended it after 23 minutes, since it could not have been judged in time. **So this run has now failed or been undecided twice.** It needs the whole machine for an hour.

## Against 9e5374a43

`bench --depots 16 --analysts 3000 --depots-named 600 --shards 1 --up=--tally-heap=16g` ran three times for each commit in turn, on 32 quiet cores. Each run drew its own seed.

| | 9e5374a43 | cfe4bbc13 |
| --- | --- | --- |
| all are live, s | 45.1, 45.4, 39.8 | 44.2, 41.6, 42.2 |
| p99 from a close to the progress of `missing`, ms | 24.4, 20.7, 23.6 | 23.0, 27.5, 25.3 |
| calm cores at the depots | 0.28, 0.30, 0.29 | 0.30, 0.27, 0.27 |
| calm cores at the tally nodes | 0.51, 0.54, 0.54 | 0.57, 0.56, 0.48 |
| the sampled answers | right | right twice, and **unchecked once** |

So at this size the round has cost nothing that shows, and gained nothing. Flink and the first baseline were not run again.
With seed 768540 the check's SQL failed, as it did [at the full size](where-the-time-goes-at-the-full-size.md#the-seventh-run-at-57ccbb7d3). This time its message was lost. Probably it is the same limit of 16 GB on its scratch, which this round put in.
