# A reference stopped all expiry at depots that are closed by name

**Found by** an independent, model-written test of the operator's tools, on real fleets.

**How it showed.** Facts were kept for two days, and depots got the closes of a Kafka source, which name their streams. After a reference was added, or a holiday, or a join, the depots kept 19 days, and `status` was green.

**Cause.** A depot has a mark for every stream, also for references, of which it holds nothing. One close of all streams gave that mark a time, no close by name ever moved it, and facts age by the least mark.

**Fix.** At a depot, references and companions with no facts have no say in that least mark. A stream that was never closed had none before.

**Test.** `ClosesByNameTest`, with a mutant that puts the old rule back. **Cost.** None. A stream of facts that is no longer closed still keeps facts, as the manual says.
