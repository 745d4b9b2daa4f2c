# D12: lost changes forked the catalog

**Found by** the review of 08e68a77.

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

## When the skip is lost too
If the voters go back to the same old disks a second time, both skips end at one version, and a depot can hold the first. Each skip now leaves a `VersionGap` with its leader's random reign, and a node names its last one whenever it says its version.
`ForkRepair` skips again for a node that names another, or that is ahead of the catalog. A node that then refuses the news names the ids that it knows otherwise, and those programs are resumed under new ids, with their answers. That also heals a lost removal that comes back.

`ReusedIdTest.aSecondStartFromTheSameOldDiskHealsByItselfToo` shows it. It costs two optional fields in `Have`. A depot could lie, so it is believed only in a fleet that has had a gap, and once an hour for each node or program.

A program whose first facts have expired cannot be evaluated afresh, nor can any after a write-off without loss. The node's health then names it, and the operator decides.

## Attempts to break it
`ForkRepair` was read for loops and for skips in a fleet that has lost nothing, and none was found.
