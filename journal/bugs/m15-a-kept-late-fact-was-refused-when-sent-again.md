# M15: a kept late fact was refused when it was sent again

**Found by** a model-written test of retention.

**How it showed.** The retry of a late fact that the depot still held got 409, once the fact's own time had expired.

**Cause.** Such a fact expires by the time at which it was recorded. The key by which a depot knows its retries was dropped by its own time.

**Fix.** The key goes when the fact does, and `Intake` looks for it before it calls a line expired.

**Test.** `WrongTimeTest#aLateFactCanBeSentAgainForAsLongAsItIsKept`.

**Cost.** An expiry reads these keys, where it deleted a range. Not timed.
