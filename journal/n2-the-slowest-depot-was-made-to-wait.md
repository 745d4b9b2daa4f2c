# N2: a crowded lane waited for the wrong depot

**How it showed.** Once memory was 60% full, a depot that had left, or one stream that was closed ahead, stopped every large program for good.

**Cause.** Twins and depots both judged a depot by its greatest finite close of any stream. One that had left thus stayed the slowest for ever,
and one that had closed a single stream ahead was stopped, though everybody waited for it.

**Fix.** A program has a stop for each stream that it reads, and a depot waits only if it is past all of them. So the depot that a stream waits for always goes on.
Depots that are closed for ever or switched off set no stop. An arrangement is paced by its own stream, and a backfill takes no flow's turn for one that must wait.

**Test.** `CrowdedPaceTest`, and its mutants.

**Cost.** The terms that a twin sends have a further, optional field. A program is not paced while one of its streams stands still at every depot, so its state goes to disk instead.
A depot of an older build still judges by its greatest close, until it is upgraded.

## Attempts to break it

A squeeze in which memory is always short failed in 4 of 60 seeds. In three, a depot that was silent, or had merely closed less far, held back answers that did not need it, or a replacement.
The fourth was a tally node that the simulator had added and never started.

**Second fix.** From 60% a large program now waits only for depots that are within reach and still sending their past, which ends by itself.
It waits for any other only from 80% of the memory, or of the memory and the disk together. The squeeze is back and passes, and `CrowdedPaceTest` has both sides of that line.

**Cost.** During a long silence a program now grows to 80% before it stops, so half as much room is left for what is on its way.

That was too little under a small quota: `UnarrangedSpillTest` had its program suspended. So a program also waits once less than 4 MiB is free, and that test passes unchanged.

**Not mended.** Beyond 80% a silent depot still holds back all of a large program, and a replacement of it gets 503 while some depot is made to wait.
The same holds for the readers of an arrangement whose rows have no room. Taking more would get the program suspended, which stops the same answers and needs an operator.
A depot has one place in its log for a whole program, so it cannot send for some rules only. `CrowdedPaceTest` has the first case as a known bug.

A first form of the test for a long silence began with 50,000 long answers, and its program was suspended under the old rule, under the new one, and with no silence at all.
That workload does not fit its room, so the test now begins from an empty state.
