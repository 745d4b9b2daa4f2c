Replaced by [a later schedule](a-merge-runs-changed-mutants-and-grouped-squeezes.md), but for the choice of compilers for mutants and squeezes.

# The mutants run without the optimizing compiler, and no suite waits for another

**Problem.** `bin/test` took 22.5 minutes on 32 quiet cores, and the target is 15. The logs of two runs on a busier machine showed a build of 2 minutes, and then three paths that were all too long:

| suite | minutes | why |
| --- | ---: | --- |
| the simulator's | 26 and 29 | 715 mutants took over 21 minutes, and began late. 23 squeezes took over 17, and each waited for its slowest seed |
| the other units | 20 | Maven ran `oracle`, `tally`, `server`, `bench` and `cli` in a row, since each depends on the one before |
| integration | 17 and 18 | 70 minutes of tests, in four JVMs |

More threads alone could not do. Those runs used 355 and 470 CPU-minutes, without the fleets' nodes, and 32 cores have only 480 in 15 minutes.

## Where the CPU went

Each mutant loads the product's classes anew. So the JVM profiles and optimizes them, and throws that work away a few seconds later.
We ran every fourteenth mutant, and the first squeeze, on four threads of a busy machine. Each figure is one run, in CPU-seconds of the whole process.

| | 52 mutants | 60 squeezed seeds |
| --- | ---: | ---: |
| both compilers, with G1 | 295 | 344 |
| only the first compiler, with the parallel collector | **132** | **220** |
| of which the tests' own threads | 133, then 108 | 159, then 196 |

The two options were not measured apart, but G1's threads took under 10 s of the 295.

We had guessed that a few mutants with many seeds took most of the time, or that the simulator had a hot spot. The slowest check of the sample took 17 s, and no method has 2% of a profile.

## What changed

- The simulator's tests run with the first compiler only. The plain campaigns are the exception, and a suite of their own: seed 144 took 53 CPU-seconds so, against 23 with both compilers, and passed its two minutes on a loaded machine.
  At first each campaign had a JVM of its own. Five cold ones began at the busiest moment, and at a load of 270, 27 early seeds ran out of time. They now share one.
- The squeezes share one queue of seeds, and begin early.
- `oracle` and `tally` are suites of their own.
- The simulator's tests and the integration tests get six JVMs each on 32 cores, where they had four. Machines of up to 10 cores still get one.

**The whole has not been timed on a quiet machine.** Beside other work, at a load of 90 to 230, it took 45 minutes and 344 CPU-minutes.

No test, seed or limit was changed. Noting each mutant's failing seed would save a few runs, but any change to the product would spoil those notes.
