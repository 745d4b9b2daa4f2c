# A merge runs the changed mutants and grouped squeezes, and real clocks go first

**Problem.** `bin/test` took 31 to 57 minutes, and the target is 12 on 32 cores. Those have 384 CPU-minutes in that time, so scheduling alone could not do it.

Every figure here is one run on 32 cores that were busy with other work, at a load of 60 to 110. CPU time was sampled from `/proc` every two seconds, or is that of `time`.

| part | CPU-minutes | minutes by the clock | held back by |
| --- | ---: | ---: | --- |
| the build | | 1.6 | Error Prone, along a chain of modules |
| integration tests, with their nodes | about 100 | 14.1 | 81 minutes of classes in six JVMs |
| all 817 mutants, with their control | 112 | 23.7, on ten threads | |
| 23 squeezes | 117, from an earlier sample | not run to the end | |
| `oracle` | 36 | 7.7 | |
| other simulator tests | over 27 | 10.9 | the first compiler only, and slow classes that began late |
| plain seeds | 22 | 12.2 | four threads |
| other units | about 30 | 13.9 | each module's tests waited for those of the modules before it |

## What each change gains

| change | gain |
| --- | --- |
| The squeezes run in eight groups, each on all 60 seeds | 28 CPU-minutes, against that estimate of 117. Every group passed at the first try |
| Only changed mutants run, up to 200 runs of a test or a seed | all 112 CPU-minutes if nothing changed. At the limit about a sixth of the 1,200 runs are left |
| The seed that last caught a mutant goes first | while it still hits, 57 runs in place of 407. Counted, not timed |
| One control serves all searches in the same seeds | 30 seeds in place of 160. Counted, not timed |
| The tests' build has no Error Prone. A checked build runs beside them, in `target/checked` | the tests begin after 32 to 39 s, not 95. It compiles everything twice, for 2 more CPU-minutes |
| `nodes` and `tools` are suites of their own | the longest chain of modules is 8 minutes, not 14. Added up from the modules' times |
| Twelve JVMs for the integration tests, slowest class first | 81 minutes / 12, and the slowest class has 4.6. Reckoned |
| Eight threads for the seeds, and both compilers for the other simulator tests | not measured apart |

That leaves about 280 CPU-minutes, or nine minutes of 32 cores. **On a quiet machine it [later took 9:59](the-checks-after-the-first-changes-of-formats-10.md).** One run beside other work, at a load of 220 to 280, got about 11 cores, and was stopped unfinished.

## Which mutants have changed?

| option | why not |
| --- | --- |
| `git diff` against the main branch | a fresh clone has no other branch, and a copy has no history |
| `git diff` against a recorded commit | a rebase or a shallow clone loses that commit. One survivor would also keep the whole record from advancing |
| run them until a time is up | a fast machine would run, and could fail on, mutants that a slow one never ran |
| a sample that turns with each commit | a change to a manual page could fail the build |
| **checksums for each mutant, in `caught.txt`** | chosen: one tree makes one choice, on any machine |

The price: a mutant can survive through a change to a third file, or lie beyond the limit. Only `bin/long-checks mutants` sees those.
If nobody commits its record, the limit stays full, and `bin/test` says how many it left out.

The squeezes' groups are written down. Groups that were computed would all change when a squeeze is added.
Running each squeeze alone on 20 seeds would cost the same, and hide nothing, but would meet a third of the fleets. How much the groups hide was not measured.

## Real clocks go first

More threads would make tests of real processes time out. So those, the unit tests and the seeds keep their priority, and the rest runs under `nice`.
Squeezes and mutants come last, since they have no time limit, and threads enough to fill the machine at the end. A machine of under 16 cores runs two suites at a time.

## Wrong guesses

- We thought that seed searches were most of the mutants' cost. They are 407 seeds in all. The control held up the first verdict for 7 of the 24 minutes.
- Idle threads help with a mutant's seeds. At first they went on through the later seeds after one had hit, while an earlier one was still running. They now stop.
- The seeds first ran under `nice` too. At a load of 250 none of their classes had ended after twelve minutes, and a seed has ten by the clock.
- We meant to cut JVM starts from the integration tests. `up` and `down` are 10 of their 100 CPU-minutes, and the nodes are 69. Giving the nodes other JVM options would test what nobody runs, so no integration test was changed.
