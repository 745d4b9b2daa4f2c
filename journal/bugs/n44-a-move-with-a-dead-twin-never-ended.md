# N44: a move with a dead twin never ended

**Found by** a model-written review of the project's records.

**How it showed.** A shard was moved from t0 and t1 to t2 and t1, and t1 died. The move stayed open for good.

**Cause.** Only a node with no part in a shard offered to stand in. With three nodes there was none.

**Fix.** A twin that was to leave changes places with the silent one, if no free node has come within 10 s more.

**Test.** `MoveOntoDeadTwinTest`.
