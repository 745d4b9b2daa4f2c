# The upgrade to formats 4 stops the fleet, and recorded fleets guard the stores

**Problem.** Three fixes change what nodes say to each other: the ancestry of a log, a source's offsets, and preconditions
in the catalog. Formats 3 had kept talking with formats 2, by holding back whatever an older node would halt on. That took
`Builds`, `Novelty`, a filter on the network, a second encoding of proposals, and checks in replacements and in the loan of a twin.
It had caused or missed three bugs of its own (the entries on N15, and "an upgrade was reported as silent depots").

| option | for | against |
| --- | --- | --- |
| Extend those guards to formats 3 | nodes restart one at a time | a pair with one old member would need the old choice between logs, which is the bug; every fix gets a second path |
| Stop the fleet once | one protocol, and the guards go | depots take no facts while they restart |

We chose to stop. Only that option was built. `up` already refused to install a build beside nodes that it cannot talk with.
The guards' three test classes and five mutants went with them. What reads old *stored* forms stays.

## Stores

Only format 1 had fixtures, and those were the simulator's disks, which say nothing of RocksDB, `config/` or the files beside a store.

| option | against |
| --- | --- |
| More simulator disks | the same blind spot |
| Build the old commit in each test run | needs the history, and took 80 s to build here |
| Archives of real fleets, recorded once | binary files in the repository, about 200 KiB each |

We chose archives. The recorder stops a fleet with open windows, a second table, issued and revoked tokens, and a program five hours
into a shorter window; in one archive facts have expired. It then starts the *old* build again, sends more traffic, and records the answers.
So `StoredFleetsIT` needs no model: the new build must give the same facts, evidence and rows, from the old build's cursors.
The two fleets of formats 3 took 32 s together.
