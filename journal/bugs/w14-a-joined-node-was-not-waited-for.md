# W14: voters did not wait for a tally node that had joined later

**Found by** the review of 08e68a77.

## How it showed
The only voter went back to an old disk while a tally node that had been added later was cut off. The voter gave an id to a second program, and the joined node filed that program's answers under the first one's name.

## The cause
`Survey` waited for the tally nodes of the founding only.

## The fix
It waits for every tally node that its copy lists.

## The test
`StuckCopyTest.aVoterOnAnOldDiskWaitsForATallyNodeThatJoinedLater`.

## What it cost
When most voters start together, the catalog also waits for the tally nodes that joined later, as its documents always said.

## Attempts to break it
Old disks from before the node joined do not list it. If no depot had heard of it either, the voters used its ids again. When the operator then added it again, it filed a new program's answers under a lost one.
The catalog now records the reign that added each tally node, and a node names its own whenever it says its version. Tally nodes hear a joined node only once it has named none or the right one.
One that was added again takes no news, and its health says to empty its disk. `ForgottenTallyTest` shows it. It costs one exchange with each joined node after a start, and one more optional field in the catalog and in `Have`.
