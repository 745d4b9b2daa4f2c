# The modules lie in five groups, and the test suites run side by side

**Problem.** The root had 29 folders, with product, laboratory and documents side by side. `cli` compiled against the benchmark
and the simulator, and the release script deleted classes from its jar. That dependency also made Maven run the integration tests
only after the simulator's, and the tests took 27 to 50 minutes on 32 cores.

## The move

Many fixes were under way at the same time, so the move was [a script](group_modules.py), rehearsed on copies and run once they had merged.
It rewrites a path only if the next name is really in that folder, since `tally/twin/Twin` is a class and `console/write.png` a picture.
The mutants name classes that way, so they needed one lookup and no edits. Seeds 1 to 8 print the same 836 lines before and after.

`python/` stays at the root as a link to `tools/python`. The manual says `pip install ./python`, which so works in a checkout and in a release.

## The laboratory's commands

| option | why not |
| --- | --- |
| A second jar above `cli` | building `cli` alone would no longer give `demo` or `bench` |
| Put the commands into `bench` | the comparison with Flink uses `bench`, and would get the server and its RocksDB on its class path |
| **A module `workbench`, which `cli` has only at run time** | chosen |

It needs `up` and `down`, which are above it. It gets them as a function from its parent command. A child process would have been simpler,
but Ctrl-C would end that in the middle of starting nodes.

## The tests

`bin/test` builds once, and then runs three Maven processes: the simulator's tests, the other units, and the integration tests.
A wrong guess cost one run: `-DskipTests` does not skip this version of Failsafe, so the build ran all integration tests by itself.
The integration tests alone took 14.6 minutes beside the other two suites, and the mutants longer, so the target of 15 minutes in all is missed.

The linters are flake8, mypy and ShellCheck, because Debian has them and `bin/test` installs its other tools from there. Ruff is not in Debian 12.
