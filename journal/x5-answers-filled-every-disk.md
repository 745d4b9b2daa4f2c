# X5: answers and the audit log filled disks

**How it showed.** One analyst's programs, each within its quota, filled every tally node's disk. The catalog lost its quorum, so they could not be deleted. A refused token wrote 27 MB a second to the audit log.

**Cause.** The quota for output is for each program and renews itself, and nothing looked at the free space.

**Fix.** Once its disk is short, a node's `DiskGuard` counts the answers that come, by program and by author, and has every twin suspend the programs that write the most. It works at a node that runs no twin too.
The audit log cuts addresses short and sums up floods of forbidden calls. Once it has taken a fifth of its disk's room, it slows all callers but admins, so that no act goes without its line.

**Test.** `AnswersFillDiskTest`, `AuditAllowanceTest` and `AbuseIT`.

**Cost.** Such a program has to be resumed. On a disk of under 3 GiB that begins when a third of the room has gone. Tally nodes have a new kind of inquiry.
Checkpoints, and outboxes that wait for a node that is down, are not counted.

## Attempts to break it
A program that keeps much and answers nothing is not suspended on a disk that is nearly full. `AnswersFillDiskTest` has that as a known bug. No fix was tried, and outboxes have no test.
