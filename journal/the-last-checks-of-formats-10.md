# The last checks of formats 10 found two losses, and are not all passed

All checks are model-written. They ran once, at 2a58139b0, side by side on 32 cores at a load of 120 to 320, of which the host took up to 40%.
**One condition of the product changed afterwards,** for [a loss](bugs/an-emptied-node-lost-rows-of-tables-alone.md) that they found. Only `bin/test` runs on that. [The other loss](bugs/a-change-loses-a-states-waiting-rows.md) is open.
The promise check, the forgeries and the run of a hundred depots have [an entry of their own](the-promise-check-of-formats-10.md).

## The reproductions of known bugs

They ran without their controls.

| kind | held | broken | no result |
| --- | ---: | ---: | ---: |
| wrong answers | 93 | 1 | 1 |
| losses | 48 | 0 | 0 |
| leaks | 31 | 0 | 0 |
| stalls and needless waits | 107 | 1 | 0 |
| lesser promises | 32 | 0 | 0 |

| script | why |
| --- | --- |
| a longer sliding window (W50), broken | It demands the rows of both lengths for one start. A report's key keeps its first total |
| a version between two others (W4), no result | It makes its versions by editing a comment, which makes none |
| a silent depot while the lane has no room (N41), broken | It is open, and in the known issues |
| N5 and N18, N25 and M20 | They count as held, by a second run. In the first, two could not set their scene up on the busy machine, and two lacked PgBouncer and Kerberos |

## The simulator

**3,500 new seeds ran, and not 10,000:** a seed costs about 3 CPU-seconds, and the other checks had the cores. They were 500 each from 410000, 1410000, 7410000, 8410000, 10410000, 20410000 and 60410000. Eight failed.

| seed | cause |
| --- | --- |
| 7410004 | [a loss at one node](bugs/an-emptied-node-lost-rows-of-tables-alone.md), which is fixed |
| 1410307 | [a spare stays behind at an idle site](bugs/an-emptied-spare-was-not-sent-its-only-chunk-again.md) |
| 1410493 | [true rows catch up that are not owed](bugs/one-unbounded-rule-widens-an-outputs-catch-up.md) |
| 8410199 | A row catches up that the judge does not allow. **Not traced** |
| 8410282 | Nodes differ in a row's `version`. **Not traced.** The row waits for only some depots, for which the guarantees allow that |
| 8410477 | A row waited for longer than its need. **Not traced.** [The open wait at the gate](bugs/a-row-waited-for-another-rules-stream.md) would do that |
| 10410188 | It ran out of its 120 s. Alone it passed, after 470 CPU-seconds, and each look at its stack showed the planner at work |
| 7410123 | It ran out of its 120 s, in the planner. **Not replayed** |

## `bin/long-checks`

| check | result |
| --- | --- |
| `mutants` | 989 of 991 were caught. The tests of the other two [grew](two-mutants-survived-and-their-tests-grew.md), and now catch them |
| `power-cuts`, `depot-model`, `differential`, `small-limits`, `no-barrier`, `late-scans`, `far-deadlines`, `changes-on-fleets` | passed, with seed 410 |
| `main-job` | passed: 1,461 alerts, with 21 nodes and 6 sources killed |
| `room` | passed |
| `reshard` | **failed on time.** From 2 shards to 8, an alert came 1,836 ms late, where a second is allowed. The machine was overloaded, and we did not run it again |
| `changes`, with seed 41 | **failed in 2 of 14,900 chains,** with no false or lost row. In 4102319, an edit from `bucket(t, 24)` to `t - t % 24` under a lateness was refused for expired facts. In 4100477, a true row caught up from a wait that had ended before the change. Neither is traced. Its last two parts did not run |
| `squeezes`, each alone | **not run.** Their groups run in `bin/test` |

A release ran the main job outside any checkout, and `bin/tallymark demo` passed in a fresh clone.

## `bin/test`

A trial at 11f55d455, without the mutants and beside some other work, took 16:07. Three tests failed, all for [one change that we then took back](bugs/a-row-waited-for-another-rules-stream.md).

## What we got wrong

We left 70 minutes of one machine for checks that need about 2,600 core-minutes. The first 3,500 seeds found a loss that one of our own fixes had introduced, so seeds should run after each change, and not only at the end.
