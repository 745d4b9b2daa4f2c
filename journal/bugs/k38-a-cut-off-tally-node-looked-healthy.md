# K38: a tally node that was cut off looked healthy

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** Its health was 200 for minutes, while its subscribers got nothing.

**Cause.** Health said only that it had caught up once since its start.

**Fix.** While programs run, health is 503 after 15 s with no word from any twin of some shard, or from any other node (`Isolation`). That also covers a node that never hears of its removal.
Calls go by `readiness`, as before, so such a node still serves what it has. The catalog plays no part: the last twin of a fleet with no quorum is well while it hears a depot.

**Test.** `CutOffHealthTest` and `LesserPromisesTest`.

**Cost.** A node that misses a shard tells the other tally nodes so every 2 s, in a new kind of message that an earlier build drops with a warning.
The last node of three cannot tell dead twins from a cut, and gives 503. Twins that live on in a minority can give answers that the others lack, while those give 200 with a `warning`.

## Attempts to break it
At first every tally node gave 503 while both twins of a shard were down, although it served pages and the catalog. By reading, `status` then asked none of them, and the commands that move shards gave none a twin.
Now a node whose silence most nodes share stays well, and warns (`CutOffHealthTest` and its mutant). `status` asks an isolated node if no other serves (`StatusTest`).
A minority that is cut off from the twins alone still gives 503. A fleet whose only program is suspended, or critical and complete, stays well.

The fix's test had been given the name of `IsolationTest`, and so had replaced its 13 tests of quotas, which three mutants need. They are back, unchanged, and pass.

On real processes, two of three tally nodes were cut off in turn. Each gave 503 after 19 s while the others gave 200, and was well again at once afterwards.
