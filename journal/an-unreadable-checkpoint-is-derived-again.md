# A checkpoint that cannot be read is derived again, and never condemns the store

**The problem.** A fleet of 60 depots was restarted on a build whose engine lays its state out otherwise. Every depot's owner took "the saved engine ran another stage" for a damaged disk, and set its whole store aside, log included.
The replicas saved the facts. A site whose two members had both led would have lost both copies.

My first trial of an upgrade, with the eleven examples on real processes, had passed. Only some stages had changed their layout, and it had none of them. `UnreadableCheckpointsTest` now runs on disks that the old code wrote.
With expired facts it showed a worse form: the unreadable state was in the log itself, so the owner wiped its store, copied the log back, and wiped it again, 278 times in a minute.

**The decision.** Only the disk may say that a store is damaged. Bytes that it returns and that this build cannot use are `Blob.Unreadable`.

| where | with all facts | once facts have expired |
| --- | --- | --- |
| a depot | evaluates the program again from its log | uses the state in the log, or else suspends the program and leaves that state there |
| a twin | copies a good twin, or is rebuilt | copies a good twin. If there is none it keeps the checkpoint and waits, since the older build could still read it |

Twins' checkpoints of version 1 of the store are dropped even if facts have expired. Their plans were never stored, so no later build can use them, and the store's stamp keeps the older build from opening it again.
