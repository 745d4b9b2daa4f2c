# `why` derived a state's change that never came

**Found by** an independent, model-written test of the clients, on real processes.

**How it showed.** A table moved the hubs while a parcel's case was open. The new hub's insertion changed nothing, and was rightly left out of the answers. `why` called it `derived`.

**Cause.** A probe evaluates one version as if it had always been in force. In that history the tuple did not hold yet, so the insertion was a real change.

**Fix.** For a changed program the log has been searched already. If it is past the change's stamp and has not lost it to expiry, `why` now replies 422, and says that an earlier version had left the tuple so. It is not `refuted`, since no probe has the facts that would show that.
Second totals had the same mistake, and were mended before.

**Test.** `WhyOfChangedStatesTest`, which fails without the fix. **Cost.** None: no further search is made.

**Left.** Once those answers have expired, or before the program has got there, the verdict is still that of the one version.
