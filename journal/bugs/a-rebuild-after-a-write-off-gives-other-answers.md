# A rebuild after a write-off gives other answers

This was later [decided the other way](../a-write-off-counts-as-an-expiry.md).

**How it showed.** A window was counted as 3, with no label, and a site was then written off. Later every tally node lost its disk. A new subscriber got 2 for that window, labeled `written_off`, and an alert for a parcel that the lost site had delivered.

**Found by** a tester of the operator's tools.

**What is broken.** A delivered answer is no longer at any node (A5), and a final one is contradicted (B4). Each new answer has its label, and a subscriber that resumes with its cursor gets none from before its last `progress`.

**Cause.** After a write-off, the tally nodes' disks are the only copies of what followed from the lost facts. The rule that a log takes no labeled answer below its `progress` goes by a `progress` that was on those disks too.

**Why it cannot be fixed.** Take two fleets that differ only in the lost site's facts. Once that site and every tally disk are gone, all that is left of them is the same, so the earlier answers cannot be given again.
The catalog could keep each program's `progress` at the write-off, and the nodes could withhold all labeled answers below it. But that withholds the true ones too, such as an alert that no subscriber had read yet. We chose the answer with its label.

**Tests.** `WriteOffPastTest` has the known bug, and what still holds.

## Could the contradiction alone be avoided?

Take a window whose count was delivered, and a subscriber that comes after the loss. The fleet has three choices, and each breaks a promise.

| it could | but |
| --- | --- |
| give the count that it can derive, with its label | that can contradict the delivered one (B4) |
| give none, and let `progress` pass the window | `progress` then covers an answer that never came (A1). The fleet cannot tell the delivered windows from those that no subscriber had, so true alerts go too |
| suspend every program that read the site | answers do not go on after a write-off (G5, H5). Resuming gives the first choice again, since no `progress` is left to go on from |

Only a copy of the answers outside the tally nodes' disks escapes that, so keep one with `export` or a sink after a write-off. An operator who prefers the second choice can add the programs again with a later `start`. We weighed these, and built neither of the others.
