# A few slow programs stopped a whole lane

**Seen.** In [the second run of the whole target](../the-first-runs-of-the-whole-target.md), 2,983 programs stood at one close for eight minutes. That began with the benchmark's replacements.

**What the records showed.**
- Six new programs had the progress of a close from 21 minutes earlier. Their rows had not come at one twin of shard 0, so that was the other twin's. It had stood still since the middle of the backfill, and its restarted partner had hidden that.
- A profile of that twin had no sample in which it took a depot's message, and many in the code for flows that are far behind.
- Its reported backlog was 24 tuples. But that figure leaves out the programs that have not rested for five seconds, and `DepotIntake` counted those.

**Cause.** A twin takes nothing from its depots while its programs have over 100,000 tuples unfinished, or 50,000 once the flows are far behind. Three things made that last:
1. The count included tuples from other shards. Stopping the depots does not stop those, so a few programs whose later stages were behind kept all rows and closes out.
2. A program was left behind only after ten million steps without a rest. Steps that wait for the disk count no more than others, so on a node that lacked page cache that took minutes.
3. Flows that were far behind got at most 16 messages a turn, among 600 depots, however long the turn was.

We infer this from the profile and the code, since the count was not recorded. `OverloadTest` reproduces the first two in the simulator. The third has no test, and `FleetCosts` did not show it: with quick turns, 300 depots recovered within a second either way.

**Fix.** Only what depots have sent counts. If at most half of the programs keep the depots waiting for 500 ms, those are left behind until they rest. Late flows get their share by time.
A twin that is overloaded as a whole still slows all its programs together: leaving hundreds behind would add a backfill to its load.

The stalled twin also ordered second arrangements for new programs, since the first ones looked like backfills. One that has been live within the last hour is now chosen as if it still were.

**Wrong guesses.** We suspected a copy of the twin, flows that were opened again, and a successor arrangement. The logs show none of those. `entries: 0` meant only that each depot had one new program that the twin had heard nothing of.
