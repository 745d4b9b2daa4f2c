# D13: changes were confirmed and not made

**Found by** the review of 08e68a77.

## How it showed
A node that was cut off answered 200 to a resume and to a change of priority, and made neither. A resume that raced with another change got 200 and did nothing. A node that had not heard of a new column refused a good program with 422.

## The cause
When the catalog could not be read, these calls went on with the node's old copy, found nothing to do, and said so. A resume is void if the program's id has changed, and the call took any outcome for success.

## The fix
Resuming, moving, replacing, restoring and deleting a program, putting a table, and `ask` begin with a confirmed read of the catalog, or answer 503. A deploy or an estimate that an unconfirmed schema refuses gets 503.
A resume goes on until every run of the program has the quotas that were asked for and none has an id that was stopped.

## The test
`ApiTest`: `aNodeThatIsCutOffDoesNotSayThatThereIsNothingToChange` and `aResumeThatAnotherChangeOvertakesIsMadeAgain`.

## What it cost
Without a quorum, a call that would have changed nothing gets 503, and so does a program with a mistake in it. A new table takes one more read of the catalog.

## Attempts to break it
We read every other call that changes the catalog: tokens, caps, retention, placement, membership and the schema. Each confirms only what the catalog has said.
A draft's analysis and trial, which change nothing, still go by the node's own schema while it is cut off.
A second reading of the resume and the change of priority, for races with a removal, a replacement and each other, found nothing.

On real processes without a quorum, a resume, a change of priority, a repeated deploy and deletions of what did not exist each got 503. Three resumes that raced with a change of priority at another node each left both changes made.
