# K34: depots ran a forged plan

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** A plan that was compiled for a schema with nothing private was put in the catalog, and a private value came out as an answer.

**Cause.** Only the tally nodes checked plans.

**Fix.** Before a depot starts a program, `OutlineCheck` runs the compiler's last two checks on the depot's part of the plan, by the depot's own schema. It suspends a program that fails.
A node also ignores news of the schema in which a column that it knows as private or blinded is no longer so.

**Test.** `ForgedPlanTest` and its mutant, and `LesserPromisesTest`. `OutlineCheckTest` shows that random honest plans pass.

**Cost.** A depot reads each plan once more when it starts it, which was not measured.

**What stays.** Whoever controls the tally nodes can still guess at private values without limit, have tokens disclosed, and issue a depot's token, which reads its facts at a depot whose HTTP port they can reach.
The last follows from keeping tokens in the catalog. Timing, old digests and state from before pseudonyms were not worked on.

## Attempts to break it
No lawful plan was refused: 6,846 outlines that commit 08e68a77 compiled and 5,762 of this build, from the examples and about 1,400 random programs each, most of them blinded, with each `local_work`, a `start` and a `since`.
A check took 0.2 ms on average and 22 ms at most. Handovers, grown schemas and probes were tried only by the simulator's seeds and scripted tests, where the depots run the same check.

The token that a hostile tally node can issue has no test, since a depot cannot tell it from a lawful one: both are the same change to the catalog. [security.md](../../docs/security.md) says that tally nodes are trusted.
