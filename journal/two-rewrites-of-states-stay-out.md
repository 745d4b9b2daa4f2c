# Two rewrites of states stay out

**The problem.** Two known issues of states each had a small rewrite in the planner, with tests against the oracle. Neither had met a change of its program, and that is where rewrites have lost rows before.

| known issue | rewrite | why it stays out |
| --- | --- | --- |
| A blinded state is refused if a constant deletes from it | [The delete follows from the inserts before it](alternatives/a-constant-deletes-from-a-blinded-state.patch), and so has their token | A program must mean the same with and without blinding. We played six such programs both ways in the simulator, each on six histories with an edit, and half of those with a start. In 9 of the 36 the two differed: all six that read `@ t + 7`, and three under a lateness. In the four that we read, the blinded run's edit warned that it could not be tested row by row, and its rows differed from then on |
| A delete that compares the tuple with the scan takes work for each pair of scans | [Drop that test](alternatives/drop-a-deletes-tied-test.patch) where the same scan inserts what it spares. Its author measured 616 steps a fact, against 31,347 | It was only read, and we found no fault. But it changes the plans of programs that are right today, and no seeds were run with it. Users get the same gain by leaving the test out |

A refusal and a slow rule each have a remedy, and a wrong row has none. So both stay known issues, shown by `RefusedFormsTest` and `WorkOfBusyKeysTest`.
