# D14: answers could not be derived again after 64 versions

**Found by** the review of 08e68a77.

## How it showed
A program read a relation that got a new table each day. After 70 days the tally nodes lost their disks. Every fact was stored, but the program was suspended for good.

## The cause
The catalog kept the last 64 versions of a program, and no more than 64 could run at once.

## The fix
- The catalog keeps every version while it has room. See [N20](n20-age-wore-the-fleet-out.md).
- An old version that a table caused is not stored, since it follows from the tables. `TableVersions` works it out again, so a daily table makes no reader grow.
- Lost answers are derived again 48 versions at a time, oldest first.
- If the catalog has had to forget a version, the program goes on from the oldest that is known, and subscribers get `event: expired` for the time before it.

## The test
`ManyTablesTest`: `theAnswersOfManyVersionsAreDerivedAgainAndTheirListStaysShort` and `aProgramGoesOnFromItsOldestKnownVersionAndSaysThatEarlierAnswersAreGone`.

## What it cost
The numbers in a stored list of versions may have gaps, which an older build would misread.

One limit remains. All of the catalog must fit one message and every depot's memory, so the sources of replaced versions cannot be kept without bound.
If they and the running programs exceed 11 Mi characters, and every tally node then loses its disk, the answers of the forgotten versions are announced as expired although their facts are kept.

## Attempts to break it
A history of 120 days, with two relations, overridden tables, tables at the same time and replacements in between, was derived again while tables, replacements, changes of priority or power cuts came.
The answers were right each time (`ManyTablesTest.aMixedHistoryIsDerivedAgainWhateverComesMeanwhile`).
