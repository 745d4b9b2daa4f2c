# N2: a crowded lane waited for the wrong depot

**Found by** the review of 08e68a77.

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

## Third fix: the wait begins only when there is no room

**Cause.** A fifth of all the room, however large the disk, was kept for what is on its way from the depots. Arrangements waited for a silent depot from four fifths of their disk, and for a moment whenever they had to spill.

**Fix.** Programs wait for a silent depot only once the memory quota is used up, which happens only after the disk has stopped taking pages. What is on its way may overrun the quota by a quarter, and only while some depot is behind.
Arrangements wait for it only when they cannot spill, or when the store is about to run short. Small arrangements and negligible lanes do not wait. The program shows `meters.waits_for_room`, and `waiting` names the depot.

**Test.** `CrowdedPaceTest`, whose known bug passes unchanged, and its mutants. `SpillTest` passes unchanged.

**Cost.** Programs can take 50% of the default heap during a silence, and not 40%. Tiny quotas and arrangements still keep 4 MiB free. A reply about meters has one more flag at its end.

**What remains.** With no room at all the wait is still there. A program that has no room must either leave its next input in the depots' logs or lose its state, and the second stops the same answers and needs an operator.
Rules that keep nothing could in principle go on. That needs a place in each log for each rule, where a depot has one for a program, and was not built. As a program of their own, such rules do go on. `CrowdedPaceTest` has this as a known bug.
We also tried not waiting for a silent depot at all. The answer that needs no close still did not come, so that was taken out again.
We looked at it once more, by reading alone, and wrote no code. A depot's terms (`Pace`) and its seals (`Coverage`) name whole programs. To send one rule's tuples past the program's place, unsealed and again later, the depot would have to evaluate that program at two places in its log.
Even that would serve only rules that keep nothing. A join that needs no close must keep its rows, and with no room it cannot. So a part of this wait has no fix.

**Attempts to break it.** That fix brought a new bug: a restart during the wait got the program suspended (P8). It had been saved beyond its quota, and was weighed before the twin saw that a depot was behind.
A restored program now counts as waiting for a minute, and for as long as its lane is beyond the quota (`CrowdedPaceTest`, and two mutants). The cost is that any program may overrun the quota by that quarter after a restart.

On real processes with 160 and 256 MiB of heap and no disk for state, two or three programs waited for a silent depot while up to two million facts came. No node ran out of memory, and all answers came afterwards. That was four runs, with three depots. In the last, after this fix, two programs were 4% beyond the quota and outlasted a restart of both twins.

## State grew although every window was closed

A program with 50,000 long answers was suspended for further facts that it did not keep. Symbols were collected only once a quarter more had come, and a collection moved only with new input.
So the symbols of forgotten rows stayed while the new ones needed their room. An engine now also collects when it has forgotten an eighth of its rows, and goes on to the end.
`CrowdedPaceTest` has that workload again, and checks that the state shrinks.

**Attempts to break it.** No symbol went that a row still had, with 36,000 long names of which half were forgotten at each close, with and without restarts (`ForgottenSymbolsTest`). By reading, the new collections begin and step only where the old ones could, with the agenda empty.
`CrowdedPaceTest` has each of its earlier cases again at its earlier level of room, so it is as strict as it was.
