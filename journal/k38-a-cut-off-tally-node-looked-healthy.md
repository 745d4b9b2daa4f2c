# K38: a tally node that was cut off looked healthy

**How it showed.** Its health was 200 for minutes, while its subscribers got nothing.

**Cause.** Health said only that it had caught up once since its start.

**Fix.** While programs run, health is 503 after 15 s with no word from any twin of some shard, or from any other node (`Isolation`). That also covers a node that never hears of its removal.
Calls go by `readiness`, as before, so such a node still serves what it has. The catalog plays no part: the last twin of a fleet with no quorum is well while it hears a depot.

**Test.** `CutOffHealthTest` and `LesserPromisesTest`.

**Cost.** While both twins of a shard are down, every tally node answers health with 503, as one that starts then always has. A load balancer that goes by it sends them no calls.
