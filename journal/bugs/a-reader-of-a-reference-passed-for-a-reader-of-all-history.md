# A reader of a reference passed for a reader of all history

**Found by** [model-written trials from outside](../trials-from-outside-of-the-main-job-and-the-office.md).

**How it showed.** Its `retention_for_changes` was null, and each deploy under a retention warned that a change would read all facts. By the code, a change that really lacked facts would then give rows up with a warning, where it must be refused.

**Cause.** A reference is read whole, and `FirstFact` took its rows for facts that can expire.

**Fix.** What a change needs of the retention leaves references out. What a run reads does not.

**Test.** `CatchUpTest#aReferenceDoesNotLengthenWhatAChangeReads` in the oracle's module. It was not tried again on real processes.
