# D12: lost changes forked the catalog

## How it showed
It was admitted and had not been reproduced. Both halves now are. Voters that went back to old disks while a depot was silent used that depot's newest version for another change, and the depot never took it. If the lost change had swapped in a spare, the member that was left out could form a second pair with another spare, and both pairs acknowledged facts.

## The cause
Voters that could not ask every node went on as if nothing had been lost, and nothing told a site that they might have.

## The fix
- Voters that start together, and do not hear from every node, skip 4,096 versions. A node that holds a lost change is then behind, and is sent the whole catalog.
- A member that sees such a skip while it is out of step asks for a new pair only once every spare has said that it is idle. A request from before the skip is void.
- An owner whose pair the catalog has lost tells it again.

The upgrade from version 1 of the store has an entry of its own.

## The test
`ReusedIdTest.oneStartFromAnOldDiskUsesNoIdAgainAndHealsByItself` and `LostPairChangeTest`. The two older tests of `ReusedIdTest` now restore the backup twice, since once no longer uses an id again. They assert what they did.

## What it cost
Ids jump by 4,096, and every node is sent the whole catalog, after most voters have restarted while some node was silent. If a member and one of two spares are both dead across such a restart, the site waits for one of them.
There is a new change, `SkipVersions`, and a new kind of entry in the Raft log.

## What is still open
The skip is itself a change, so it can be lost. If the voters go back to the same old disks a second time, and again miss the only nodes that heard what came after the first, versions are used again.
The older guards then prevent wrong answers, but an operator must remove and add a program. `ReusedIdTest.aSecondStartFromTheSameOldDiskHealsByItselfToo` shows it.
A skip of a random length would only move the problem to the node that is then ahead. Letting such a node ask for another skip would let one depot make the whole fleet copy the catalog again and again. Neither was built.
