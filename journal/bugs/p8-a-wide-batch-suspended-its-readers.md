# P8: one wide batch got programs suspended that keep nothing

**Found by** a model that attacked [the fix of N19](n19-rules-and-empty-tables-ended-depots.md).

**How it showed.** Sixty programs only passed a column on. After one batch of 1 MB with long routes, a depot with 128 MiB suspended 25 of them for memory. It did so again when they read the batch later.

**Cause.** An entry with a fact that derives over 1 KiB is evaluated by each reader alone. All began it at once, and each then kept its grown engine and its last derivation for good.

**Fix.** The entries under way may take a sixteenth of the free quota, and further programs wait their turn (`LoneEntries`). Nobody waits for one that may be running away.
While over 60% of the quota is used, a program with no state at the depot drops a grown engine once its reader has the result. A backfill sends a large derivation at once, and no longer holds it until all its programs have theirs.

**Test.** `WideEntryTest`, whose two cases fail without the fix, and a mutant.

**Cost.** Such a program makes its engine again for the next wide entry, and can wait some seconds for its turn. A program that also keeps state at the depot does not give that room back.
