# A resharding beside a silent depot kept every fact

**Found by** an independent, model-written attempt to break [the fix of N62](n62-a-resharding-never-ended.md), on real processes.

**How it showed.** Facts were kept for 2 days, and one program looked back an hour. One of three depots fell silent, and a resharding began. After ten days the others still had every fact.

**It had two causes.** We mended the first, and only the test showed the second.

| cause | fix |
| --- | --- |
| No expiry may take the first fact of a run that has yet to move. That is for states, but the catalog cannot tell a state from a program with a window | Once no run has moved for 5 s, `ExpiryRelease` asks of each what a refusal of the resharding would ask, were its facts gone. The catalog notes those that could still move |
| A twin lets no fact go until it has heard every depot, since one may yet refuse it. The new twins never had | A twin that runs only successors lets them go. If it is refused later, those are given up, and nothing is lost |

| option | why not |
| --- | --- |
| Tell it from the stored look-back | With no `start`, a window and a state both read from the beginning |
| Release a run once it has a successor | A state whose successor is given up could never move, which was N62. And of thousands of runs only 512 have one |
| Ask when the resharding is called | The call would plan every program, although most reshardings end before any expiry is due |

**Test.** `ReshardingTest.factsExpireWhileItWaitsForASilentDepot`, with a mutant for each cause, and one in which a state is released.

**Still open.** The second cause is wider. Any twin that restarts while a depot is silent keeps all facts (`andAfterATwinHasRestartedBesideOne`), and so do new shards that run a new program. There the rule guards the last copy of a state (`LastCopyTest`), so it stays. A state that has yet to move also keeps its facts.
