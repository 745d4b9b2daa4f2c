# N2: a crowded lane waited for the wrong depot

**How it showed.** Once memory was 60% full, a depot that had left, or one stream that was closed ahead, stopped every large program for good.

**Cause.** Twins and depots both judged a depot by its greatest finite close of any stream. One that had left thus stayed the slowest for ever,
and one that had closed a single stream ahead was stopped, though everybody waited for it.

**Fix.** A program has a stop for each stream that it reads, and a depot waits only if it is past all of them. So the depot that a stream waits for always goes on.
Depots that are closed for ever or switched off set no stop. An arrangement is paced by its own stream, and a backfill takes no flow's turn for one that must wait.

**Test.** `CrowdedPaceTest`, and its mutants.

**Cost.** The terms that a twin sends have a further, optional field. A program is not paced while one of its streams stands still at every depot, so its state goes to disk instead.
A depot of an older build still judges by its greatest close, until it is upgraded.

**Not mended.** While memory is that full, a silent depot still holds back all of a large program, and a replacement of it gets 503 while some depot is made to wait.
Taking more from the other depots would use up the room that is left, and get the program suspended. `CrowdedPaceTest` has the first case as a known bug.
