# N62: reshardings that never ended, or left a progress behind

**Found by** independent, model-written tests on real processes, and the third by the promise check.

| how it showed | cause | fix | test, each with a mutant |
| --- | --- | --- | --- |
| Beside a state whose facts had expired, a resharding was accepted, and the fleet ran both generations for good | New shards work a state out from facts, and nobody asked before the start | `ImmovablePrograms` asks first. The call gets 409 and names the programs for which neither a successor nor a new version could be planned | `ReshardingTest.onlyTheProgramsThatCouldNeverMove…` |
| The same, if the facts expired after the start, and the successor was then given up | The catalog's floor rises whatever the twins have saved | No expiry or purge is proposed or admitted that would take the first fact of a run that has yet to move | `noFactExpiresThatAProgramNeeds…` |
| A reader of a reference was called `blocked`, and said to look back without a bound, when it only lagged | The search for its start cleared the expired facts, but references were purged further | It clears both | `ReshardingReferencesTest.aReaderThatLags…` |
| One node's progress stayed a close behind, until the next close | A log learns of a successor only when that takes over. If the successor had told the close by then, and the old run had not, nobody told it again | A log works its progress out again whenever its runs change | `aProgressThatOnlyTheSuccessorHasTold…` |
| A resharding during which a node was killed had not ended after 2 minutes. That run was not traced, but the simulator shows the same | A node waited 10 s longer to stand in for each twin that it ran, in both generations, and again for each that it took. With nine twins that is 110 s | It waits only for the twins that it has beyond the least busy node | `aNodeThatDiesMeanwhile…` |

A program that is deployed meanwhile goes to the new shards, so it can bar only the way back. A cancel is refused like a start, unless neither way can end.

| option | why not |
| --- | --- |
| Move the state itself | Every operator's state would have to be divided again by key, between two different plans |
| Refuse an expiry in the catalog's transition | A stored log that has such an expiry would replay differently |
| Hold all expiry until the resharding ends | A program with a long window gathers for weeks |
| Refuse programs that wait for a `due`, too | They move by a resume, which works only once the new shards exist. Health now warns while one waits for that |
| Resume those unasked | Their answers pause while the new version backfills, so the operator should pick the time |

**A wrong guess.** The first lead blamed a progress that came before its run was attached. That one is told again.

**What is left.** An expiry that the leader admits while the resharding's own entry is being committed can still take a state's first fact. The program is then named as `blocked`, and a cancel ends it.

**Cost.** The call analyses each program whose first facts are gone, on four threads. Expiry waits until each program that has lost no fact yet has moved, also one with a short look-back, which could do without. Beside a silent depot that can be long, and it is a known issue. To hold only for runs that read from their program's first fact would cure most of it, and was not tried.
