# M18: Python's `subscribe` gave no `Caveat`

**Found by** an independent, model-written test of the connectors.

**How it showed.** `answers` warned that a sum was short, and `subscribe` gave the same sum without a word.

**Cause.** Caveats are in a program's description, and not in its events. Only `answers` read that.

**Fix.** A subscription reads it at its start, at its end, and at most every 5 s between. It does so on another thread, since a description needs a quorum and an alert must not wait for one.

**Test.** `PythonSubscriberIT`.

**Cost.** The first answer waits up to 2 s for the description. A later caveat can follow its answer.
