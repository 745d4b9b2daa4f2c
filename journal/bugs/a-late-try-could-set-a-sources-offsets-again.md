# A late try could set a source's offsets again

**Found by** reading. `PUT /v1/sources` was the last change with no `ETag`. A try that arrived late could move offsets forwards past unread records, or bring back a removed note.

**Fix.** The sources' state has a revision, in the depot's log. A change that names one is made only if that is the next, as for a depot's clock.
Only a `PUT` raises it. The position of the last entry would have needed no new field, but it moves with every append, so a busy depot would refuse nearly every conditional call.

All sources of a depot share the tag, so the Java client reads it again after a 412. Its `PUT` is hedged, and both tries now keep the tag that was read first.

**Tests.** `SourceOffsetsTest.aDelayedChangeUndoesNoLaterOne`, with a mutant, and `ConditionalChangesIT`.
