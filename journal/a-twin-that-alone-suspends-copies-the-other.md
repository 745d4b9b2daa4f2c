# A twin that alone suspends a program stops expiry, and copies the other twin

**Problem.** A twin that suspended a program for its budget dropped the state and went on telling the depots that it had saved. Facts then expired
while only the other twin held their effects, against I8. `LoneSuspensionTest` showed it with one twin that had no memory.

| option | why, or why not |
| --- | --- |
| Suspend the program everywhere | One small node would stop a program that runs well, and its state would be lost for certain |
| Only stop vouching | Safe, but facts pile up until an operator notices, even when the cause has passed |
| Stop vouching, and evaluate the program afresh | It interrupts the healthy twin, and cannot work for a program that reads everything |
| Stop vouching, and copy the other twin as an empty node does | That copy erases first. For its duration every program of the lane would be on one disk, because of one program |
| **Stop vouching, and stage a copy beside the checkpoint** | Chosen. The twin runs on and keeps its own state until the copy is whole |

The staged copy is written twice, and the twin pauses while it restores. The program may be suspended again at once, so the wait doubles from 10 s to an hour.
A checkpoint holds its programs' plans, so the same repair serves a twin that has only the digest of a plan.

**A program that all twins have suspended must pin nothing,** and three cases did. A critical or background lane with only such a program
kept no flow, so the depots' question went unanswered. The old run of a program whose priority was changed never counted as suspended everywhere.
And a dead node that was handing a shard over was waited for without end; it is now excused after a minute.

**Lost plans (seeds 410 and 20775).** We had guessed that disks were emptied. In fact a power cut is enough: nothing waits for the sync of a node's copy
of the catalog, so after a blackout the depots can be ahead of every tally node's copy, and they hold only digests. The plan was in the Raft log
all along. A voter now completes a depot's news from its log. Syncing the copy before telling the depots would have slowed every change, and would not cover the loss of that one disk.
