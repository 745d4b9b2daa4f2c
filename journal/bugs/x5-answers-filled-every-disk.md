# X5: answers and the audit log filled disks

**Found by** the review of 08e68a77.

**How it showed.** One analyst's programs, each within its quota, filled every tally node's disk. The catalog lost its quorum, so they could not be deleted. A refused token wrote 27 MB a second to the audit log.

**Cause.** The quota for output is for each program and renews itself, and nothing looked at the free space.

**Fix.** Once its disk is short, a node's `DiskGuard` counts the answers that come, by program and by author, and has every twin suspend the programs that write the most. It works at a node that runs no twin too.
The audit log cuts addresses short and sums up floods of forbidden calls. Once it has taken a fifth of its disk's room, it slows all callers but admins, so that no act goes without its line.

**Test.** `AnswersFillDiskTest`, `AuditAllowanceTest` and `AbuseIT`.

**Cost.** Such a program has to be resumed. On a disk of under 3 GiB that begins when a third of the room has gone. Tally nodes have a new kind of inquiry.

## Checkpoints and outboxes

**How it showed.** A program that kept much and answered nothing was not stopped on a disk that was nearly full. Nothing counted the tuples that wait for a node that is down either.

**Fix.** `DiskRoom` lets a checkpoint begin, and take each step, only if the rest of it fits. After a minute without room it suspends the largest programs. On a short disk it also suspends those whose untrimmed tuples would take the rest.
Only that twin suspends them. Its repair stops if the copy has no room, and is tried again later. A program that grows because a depot is silent waits for that depot before it comes to this.

**Test.** `AnswersFillDiskTest` and `OutboxesFillDiskTest`, with mutants. The known bug gave only one twin a short disk and expected both to stop. It now has one case for both disks and one for a single disk.

**Cost.** While a twin lacks a program no fact expires, and the repair can come up to an hour after room has been made. The size of a checkpoint is an estimate, so state that compresses very well can be suspended although it would have fitted.

## A depot's disk

**How it showed.** Ten programs with a negation within the depot, each within its quota, derived 700 bytes from each fact. After 30,000 facts the owner's file system of 400 MiB was full, and the site acknowledged nothing, again after each restart.

**Cause.** A depot keeps on disk what such programs derive, and nothing there looked at the free space.

**Fix.** Once a depot's disk is short, its `DerivationGuard` counts what each program writes. When a lane has had a quarter of what is free, those that write more than their share are suspended. A program's checkpoint is left out unless it takes under a thirty-second of that room.

**Test.** `DerivationsFillDiskTest` and its mutant. The same run on real processes then had every fact acknowledged.

**Cost.** Such a program has to be resumed or deleted, and what it wrote stays until then. Each restart of the owner lets it write a further quarter of the room that is left.

## Attempts to break it

Three faults were found in the simulator, and are fixed. Each has a test in `AnswersFillDiskTest` that fails without its fix. No real small disk was tried for these.

- **A restart got an ordinary program suspended (P8).** The twin forgot how much smaller than the state its checkpoints were, and never wrote the one that would have told it. It now learns that from the checkpoint that it restores.
- **So did state that went during a checkpoint.** All that was written was set against the state that was left at the end. With a large program removed meanwhile, another was taken for five times its size. Each program's bytes are now set against what it held when it was taken.
- **A first copy of a twin took whatever room there was.** It is now given up once under 64 MiB are free and it has taken more than is left. It is tried again after two minutes, or as soon as the disk has more room.

**Cost.** Until then the shard has one twin. A copy that would just have fitted into a nearly full disk is given up too.
