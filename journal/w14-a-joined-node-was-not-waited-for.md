# W14: voters did not wait for a tally node that had joined later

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
